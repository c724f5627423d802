"""Runs train.py on a lab, destroys a storage server and then the run itself, and resumes it on another host.

The weights must come out the same, bit for bit, as those of an undisturbed run on a local disk.

    make build
    target/release/catena lab up /tmp/lab
    scripts/python --pytorch examples/survive.py /tmp/lab
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent


def train(directory):
    """Yields each line that the run prints. Closing the generator kills the run and its workers."""
    command = [sys.executable, HERE / "train.py", directory / "data", directory / "run"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True) as run:
        try:
            for line in run.stdout:
                print(f"    {line}", end="", flush=True)
                yield line
        except BaseException:
            os.killpg(run.pid, signal.SIGKILL)
            raise
    if run.returncode:
        sys.exit("The run failed.")


def until(run, start):
    next(line for line in run if line.startswith(start))


def main(lab, binary):
    print("An undisturbed run, on a local disk:")
    with tempfile.TemporaryDirectory() as local:
        *_, expected = train(Path(local))

    with tempfile.TemporaryDirectory(dir=lab / "mnt/0") as directory:
        print("On Catena:")
        run = train(Path(directory))
        until(run, "epoch 2")
        print("storage-2 dies, and loses its disks.")
        subprocess.run([binary, "lab", "wipe", lab, "storage-2"], check=True)
        try:
            until(run, "epoch 3")
            run.close()
            print("The run is killed, and starts again on another host:")
            first, *_, weights = train(lab / "mnt/1" / Path(directory).name)
        finally:
            subprocess.run([binary, "lab", "start", lab, "storage-2"], check=True)

    if not first.startswith("resumed") or weights != expected:
        sys.exit("It did not resume to the same weights.")
    print("The weights are identical.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lab", type=Path, help="the directory of a running lab")
    parser.add_argument("--binary", default=HERE.parent / "target/release/catena")
    main(**vars(parser.parse_args()))
