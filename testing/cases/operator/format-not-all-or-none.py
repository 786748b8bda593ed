#!/usr/bin/env python3
"""`node format` formats the first disk, then fails on a read-only second (P139). --small: it is too small. --control: it holds data."""
from kit_operator import *
def test():
    devices = []
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        a, b, config = (Path(folder) / name for name in ("a", "b", "node.toml"))
        a.write_bytes(b""); b.write_bytes(b"data" * CONTROL)
        os.truncate(a, 100 * MIB); os.truncate(b, (30 if "--small" in sys.argv else 100) * MIB)
        try:
            for file, options in ((a, []), (b, [] if CONTROL or "--small" in sys.argv else ["-r"])):
                devices.append(subprocess.check_output(["losetup", "-f", "--show", *options, file], text=True).strip())
            config.write_text('managers=["127.0.0.1:7101"]\ncapacity="1G"\n' + "".join(
                f'[[disk]]\nid={n}\nlisten="127.0.0.1:{7200+n}"\ndata="{device}"\n' for n, device in enumerate(devices, 1)))
            code = subprocess.run([PARVOL, "node", "format", "--config", config]).returncode
            changed = bool(a.read_bytes().strip(b"\0"))
        finally:
            for device in devices: subprocess.run(["losetup", "-d", device])
    return not (code and changed), "all or none", f"exit {code}, first disk {'formatted' if changed else 'untouched'}"
main(test)
