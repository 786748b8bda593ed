"""Backups over HTTPS, directly and through a proxy. A certificate that is not trusted, or is another host's, is refused.

Only the proxy knows the names `s3.test` and `other.test`. It leads both to the TLS front of the local S3 server.
"""
import asyncio, ssl
from kit_backups import *


async def relay(reader, writer, port):
    async def carry(source, target):
        try:
            while data := await source.read(1 << 16):
                target.write(data)
                await target.drain()
        finally:
            target.close()

    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer), return_exceptions=True)


def serve(handler, **options):
    loop = asyncio.new_event_loop()
    server = loop.run_until_complete(asyncio.start_server(handler, "127.0.0.1", 0, **options))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    return server.sockets[0].getsockname()[1]


def test():
    with Cluster(under=UNDER) as cluster:
        s3, tunnels = S3(cluster), []
        request = "openssl req -x509 -newkey rsa:2048 -nodes -days 2"
        subprocess.run(f"{request} -subj /CN=authority -keyout ca.key -out ca.pem && "
                       f"{request} -subj /CN=s3 -keyout s3.key -out s3.pem -CA ca.pem -CAkey ca.key "
                       "-addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:s3.test,IP:127.0.0.1",
                       shell=True, check=True, cwd=cluster.dir, capture_output=True)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(cluster.dir / "s3.pem", cluster.dir / "s3.key")
        front = serve(lambda reader, writer: relay(reader, writer, s3.port), ssl=context)

        async def tunnel(reader, writer):
            tunnels.append(await reader.readuntil(b"\r\n\r\n"))
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await relay(reader, writer, front)

        proxy, trust = f"http://127.0.0.1:{serve(tunnel)}", {"SSL_CERT_FILE": str(cluster.dir / "ca.pem")}
        near, far = {"AWS_ENDPOINT_URL": f"https://127.0.0.1:{front}"}, {"AWS_ENDPOINT_URL": "https://s3.test"}
        backup = lambda env, *words: say(finish(begin(cluster, "backup", *words, env=env), 240))
        cluster.run("volume", "create", "db", "--size", "64M")
        data, wrong = os.urandom(9 * MIB), []
        with Attached(cluster, "db") as disk:
            disk.pwrite(data, 0)
        cluster.run("snapshot", "create", "db@a")
        for name, env, is_proxied in [
            ("direct", {**near, **trust, "https_proxy": proxy}, False),
            ("bundle", {**near, "AWS_CA_BUNDLE": trust["SSL_CERT_FILE"]}, False),
            ("proxy", {**far, **trust, "https_proxy": proxy}, True),
            ("aws-proxy", {**far, **trust, "AWS_PROXY_URL": proxy}, True),
        ]:
            tunnels.clear()
            url = f"s3://bucket/{name}"
            steps = [("create", "db@a", "--to", url), ("restore", "db@a", name, "--from", url), ("delete", "db@a", "--from", url, "--yes")]
            if any(backup(env, *step).returncode for step in steps) or bool(tunnels) != is_proxied:
                wrong.append(name)
                continue
            with Attached(cluster, name) as disk:
                wrong += [name] * (disk.pread(len(data), 0) != data)
        for name, env in [("untrusted", near), ("other host", {"AWS_ENDPOINT_URL": "https://other.test", **trust, "https_proxy": proxy})]:
            done = backup(env, "list", "--from", "s3://bucket/direct")
            wrong += [name] * (not done.returncode or "certificate" not in done.stderr)
        return not wrong, "four routes work, and two certificates are refused", f"wrong: {wrong}"


main(test)
