//! Three members of a real etcd, with its default limits.

/// Where the members are: an address and a port for clients. The next port is for their peers.
pub struct Etcd(pub [(String, u16); 3]);

impl Etcd {
    /// The line for a manager's file.
    pub fn setting(&self) -> String {
        format!("etcd = {:?}\n", self.0.each_ref().map(|(ip, port)| format!("http://{ip}:{port}")))
    }

    /// What starts a member, or starts it again.
    pub fn arguments(&self, member: usize) -> String {
        let url = |member: usize, next| format!("http://{}:{}", self.0[member].0, self.0[member].1 + next);
        let all = [0, 1, 2].map(|member| format!("m{member}={}", url(member, 1))).join(",");
        let (clients, peers) = (url(member, 0), url(member, 1));
        format!(
            "--name m{member} --data-dir disks/etcd-{member} --initial-cluster {all} \
             --listen-client-urls {clients} --advertise-client-urls {clients} \
             --listen-peer-urls {peers} --initial-advertise-peer-urls {peers}"
        )
    }
}
