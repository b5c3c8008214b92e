"""In a ticket key file with two self-signed certificates, the second is dropped without a message.

Promise: K15 (two keys work during a rotation; an unusable key stops the start).
Trigger: `cat old.crt new.crt > login.pem`. CONTROL=1 concatenates the same keys as PUBLIC KEY blocks.
Expected: tickets of both keys are admitted, or the splitter refuses to start.
Got: the splitter starts, and every viewer with the new key exits 1: "not signed by the login service".
Cause: parse_pem_keys in config/ticket_keys.rs treats every CERTIFICATE after the first block as a part
    of a chain, without checking that it issued its predecessor.
"""

from harness import *


def encode(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=")


with Broadcast() as broadcast:
    claims = {"sub": "account", "exp": int(time.time()) + 3600}
    body = b".".join(encode(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
    (broadcast.directory / "body").write_bytes(body)
    export = "pkey -pubout -in $name" if IS_CONTROL else "req -x509 -subj /CN=$name -key $name"
    run_shell(f"""cd {broadcast.directory}
        for name in old new; do openssl genpkey -algorithm ed25519 -out $name; openssl {export} >> login.pem; done
        openssl pkeyutl -sign -inkey new -rawin -in body -out signature""")
    with broadcast.config.open("a") as config:
        config.write('\n[tickets]\nalgorithm = "EdDSA"\npublic_key_files = ["login.pem"]\n')
    splitter = broadcast.start_splitter(expects_start=False)
    assert wait_until(lambda: "active in" in broadcast.read_log() or splitter.poll() is not None, 20)
    if splitter.poll() is not None:
        assert "login.pem" in broadcast.read_log(), broadcast.read_log()
        exit_with_figures(True, "the splitter refused the file")
    viewer = Viewer(broadcast, "--ticket", body + b"." + encode((broadcast.directory / "signature").read_bytes()))
    assert wait_until(lambda: "joined" in viewer.read_log() or viewer.process.poll() is not None, 20)
    exit_with_figures("joined" in viewer.read_log(), viewer.read_log().splitlines()[-1])
