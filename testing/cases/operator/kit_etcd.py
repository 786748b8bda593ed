"""A rig on etcd with three members."""
from kit_operator import *
class Rig3(Rig):
    def member(self, i):
        c, p = f"http://127.0.0.1:{2370+i}", f"http://127.0.0.1:{2380+i}"
        self.spawn(f"etcd-{i}", "--name", f"e{i}", "--data-dir", self.dir / f"etcd{i}", "--listen-client-urls", c, "--advertise-client-urls", c, "--listen-peer-urls", p,
            "--initial-advertise-peer-urls", p, "--initial-cluster", ",".join(f"e{j}=http://127.0.0.1:{2380+j}" for j in (1, 2, 3)), program="etcd")
    def start_etcd(self):
        for i in (1, 2, 3): self.member(i)
        time.sleep(4)
    def manager_config(self, m=1):
        return self.write(f"manager-{m}.toml", {"listen": self.addresses[m-1], "etcd": [f"http://127.0.0.1:{2370+i}" for i in (1, 2, 3)], **self.manager_keys})
