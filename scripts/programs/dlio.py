"""DLIO, the engine of MLPerf Storage, with its H100 workloads scaled down to one machine.

DLIO does not check the bytes that it reads, though the formats do: npz files and TFRecords carry checksums.
"""

import json
import os
import subprocess

from harness import LIMIT_SECONDS, require


def train(place, workload, accelerators, settings):
    # The TFRecord generator calls this program of DALI's, for an index that only DALI reads.
    (place.local / "tfrecord2idx").symlink_to("/bin/true")
    environment = {**os.environ, "PATH": f"{os.environ['PATH']}:{place.local}"}
    output = place.local / "output"

    def dlio(mount, generates):
        everything = {
            **settings,
            "dataset.data_folder": mount / "data",
            "output.folder": output,
            "train.epochs": 3,
            "workflow.checkpoint": False,
            "workflow.generate_data": generates,
            "workflow.train": not generates,
        }
        command = ["mpiexec", "-n", str(accelerators), "dlio_benchmark", f"workload={workload}_h100"]
        command += [
            f"hydra.run.dir={output}",
            *(f"++workload.{name}={value}" for name, value in everything.items()),
        ]
        done = subprocess.run(
            command, cwd=place.local, env=environment, capture_output=True, text=True, timeout=LIMIT_SECONDS
        )
        require(done.returncode == 0, f"DLIO failed:\n{done.stderr[-2000:]}")

    dlio(place.written, generates=True)
    dlio(place.read, generates=False)
    metric = json.loads((output / "summary.json").read_text())["metric"]
    return {
        "accelerator use, %": metric["train_au_mean_percentage"],
        "MiB/s": metric["train_io_mean_MB_per_second"],
    }


def unet3d(place):
    """Four accelerators, and one npz file of about 16 MB for each sample."""
    settings = {
        "dataset.num_files_train": 28 * place.scaled(8),
        "dataset.record_length": 16_000_000,
        "dataset.record_length_stdev": 4_000_000,
        "train.computation_time": 0.15,
    }
    return train(place, "unet3d", 4, settings)


def resnet50(place):
    """Four accelerators, and TFRecord files of 1,251 samples of 115 kB."""
    settings = {
        "dataset.num_files_train": 4 * place.scaled(5),
        "reader.batch_size": 200,
        "train.computation_time": 0.112,
    }
    return train(place, "resnet50", 4, settings)
