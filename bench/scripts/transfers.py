"""Times `reshard import` and `reshard export` against rclone, on one S3 server.

    sudo unshare --net python bench/scripts/transfers.py --dir /dev/shm

It needs `reshard`, `rclone`, `weed` (see scripts/conda-tools) and GNU `time` on PATH. The server, three
nodes and the client share this machine, and keep their files in --dir.
"""

import argparse
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

FILES = 4
# The bytes of the tensors, which take turns in each file.
MODELS = {"large": [512 << 20], "small": [24 << 10, 48 << 10, 72 << 10, 112 << 10]}
VARIABLES = {
    "AWS_ACCESS_KEY_ID": "bench",
    "AWS_SECRET_ACCESS_KEY": "bench-secret",
    "AWS_ENDPOINT_URL": "http://127.0.0.1:8333",
    "RCLONE_S3_PROVIDER": "SeaweedFS",
    "RCLONE_S3_ACCESS_KEY_ID": "bench",
    "RCLONE_S3_SECRET_ACCESS_KEY": "bench-secret",
    "RCLONE_S3_ENDPOINT": "http://127.0.0.1:8333",
    "WEED_MASTER_VOLUME_GROWTH_COPY_1": "16",
}
# rclone gets as many connections as reshard, and skips its pass for each whole file's checksum.
RCLONE = ["rclone", "--quiet", "--config=/dev/null", "--ignore-checksum", "--s3-disable-checksum"]
RCLONE += [f"--transfers={FILES}", "--multi-thread-streams=8", "--multi-thread-cutoff=16M"]
RCLONE += ["--s3-upload-concurrency=8", "--s3-chunk-size=16M", "--s3-upload-cutoff=16M"]


@contextmanager
def servers(folder: Path) -> Iterator[None]:
    """An S3 server with the bucket "bench", and a cluster."""
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        raise SystemExit("run this in a network of its own, with `unshare --net`")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(VARIABLES, RESHARD_RUNTIME_DIR=str(folder / "run"))
    (folder / "s3").mkdir()
    script = Path(__file__).parents[2] / "testing/s3-server"
    up = ["reshard", "up", "--json", "--dir", str(folder / "cluster")]
    with (
        subprocess.Popen([script, folder / "s3"], stderr=subprocess.DEVNULL) as server,
        subprocess.Popen(up, stdout=subprocess.PIPE) as cluster,
    ):
        try:
            assert cluster.stdout is not None
            os.environ["RESHARD_URL"] = json.loads(cluster.stdout.readline())["url"]
            subprocess.run([*RCLONE, "rcat", ":s3:bench/ready"], input=b"yes", check=True)
            time.sleep(15)  # The server makes its other volumes this long after its first.
            yield
        finally:
            server.kill()
            cluster.terminate()


def cap_link(gbit: float) -> None:
    """Puts the S3 server behind a link of this rate."""
    script = f"""
        qdisc add dev lo root handle 1: htb direct_qlen 100000
        class add dev lo parent 1: classid 1:2 htb rate {gbit}gbit burst 8mb cburst 8mb quantum 65536
        qdisc add dev lo parent 1:2 pfifo limit 100000
        filter add dev lo parent 1: protocol ip u32 match ip sport 8333 0xffff flowid 1:2
        filter add dev lo parent 1: protocol ip u32 match ip dport 8333 0xffff flowid 1:2
    """
    subprocess.run(["tc", "-batch", "-"], input=script, text=True, check=True)


def write_model(folder: Path, sizes: list[int], total: int) -> None:
    folder.mkdir()
    noise, number = random.randbytes(3 << 20), 0
    for file in range(FILES):
        header, end = {}, 0
        while end < total // FILES:
            size = min(sizes[number % len(sizes)], total // FILES)
            header[f"t.{number}"] = {"dtype": "BF16", "shape": [size // 2], "data_offsets": [end, end + size]}
            number, end = number + 1, end + size
        text = json.dumps(header).encode()
        with open(folder / f"model-{file + 1:05}-of-{FILES:05}.safetensors", "wb") as out:
            out.write(len(text).to_bytes(8, "little") + text)
            for start in range(0, end, 1 << 20):
                out.write(memoryview(noise)[random.randrange(2 << 20) :][: min(1 << 20, end - start)])


def checksums(folder: Path) -> dict[str, int]:
    found = {}
    for path in folder.glob("*.safetensors"):
        data = memoryview(path.read_bytes())
        start = 8 + int.from_bytes(data[:8], "little")
        for name, entry in json.loads(bytes(data[8:start])).items():
            if name != "__metadata__":
                found[name] = zlib.crc32(data[start:][slice(*entry["data_offsets"])])
    return found


def measure(folder: Path, model: str, total: int) -> None:
    def timed(label: str, *command: str | Path) -> float:
        began, usage = time.monotonic(), folder / "usage"
        subprocess.run(["time", "-o", usage, "-f", "%M", *command], check=True, stdout=subprocess.DEVNULL)
        rate = total / 1e9 / (time.monotonic() - began)
        print(f"{model} {label}: {rate:.2f} GB/s, {int(usage.read_text()) * 1024 / 1e9:.2f} GB", flush=True)
        return rate

    source, copy = folder / "source", folder / "copy"
    write_model(source, MODELS[model], total)
    expected = checksums(source)
    timed("local import", "reshard", "import", "local", source)
    subprocess.run(["reshard", "rm", "local"], check=True, stdout=subprocess.DEVNULL)
    up = timed("rclone up", *RCLONE, "copy", source, f":s3:bench/{model}")
    shutil.rmtree(source)
    down = timed("rclone down", *RCLONE, "copy", f":s3:bench/{model}", copy)
    shutil.rmtree(copy)
    imported = timed("import", "reshard", "import", model, f"s3://bench/{model}")
    out = f"bench/{model}-out"
    exported = timed("export", "reshard", "export", model, f"s3://{out}", f"--shard-size={total // FILES}")
    subprocess.run([*RCLONE, "copy", f":s3:{out}", copy], check=True)
    assert checksums(copy) == expected, "the exported tensors are wrong"
    shutil.rmtree(copy)
    print(
        f"{len(expected)} {model} tensors: import {imported / down:.0%}, export {exported / up:.0%} of rclone"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path)
    parser.add_argument("--mebibytes", type=int, default=4096)
    parser.add_argument("--models", nargs="+", choices=MODELS, default=list(MODELS))
    parser.add_argument("--link-gbit", type=float, help="caps the traffic to and from the S3 server")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="reshard-", dir=args.dir) as folder, servers(Path(folder)):
        if args.link_gbit:
            cap_link(args.link_gbit)
        for model in args.models:
            measure(Path(folder), model, args.mebibytes << 20)


if __name__ == "__main__":
    main()
