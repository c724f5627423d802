"""DLIO, the engine of MLPerf Storage, with its H100 workloads scaled down to one machine.

DLIO does not check the bytes that it reads, though the formats do: npz files and TFRecords carry checksums.
"""

import json
import os
import subprocess

from harness import LIMIT_SECONDS, require

# Fractions of a workload's full rate, the heaviest first.
LOADS = [1, 0.85, 0.7, 0.6, 0.5, 0.4, 0.3, 0.2]
LOCAL_USE_PERCENT_MIN = 95


class Workload:
    """One of DLIO's workloads for four accelerators. `step_seconds` is a step's computation at full load."""

    def __init__(self, local, name, step_seconds, settings):
        self.local, self.name, self.step_seconds, self.settings = local, name, step_seconds, settings
        # The TFRecord generator calls this program of DALI's, for an index that only DALI reads.
        (local / "tfrecord2idx").symlink_to("/bin/true")

    def generate(self, directory):
        self.run(directory, {"workflow.generate_data": True, "workflow.train": False})

    def train(self, directory, load):
        """Returns the accelerators' use in percent, and the MiB read in a second."""
        self.run(directory, {"workflow.train": True, "train.computation_time": self.step_seconds / load})
        metric = json.loads((self.local / "output/summary.json").read_text())["metric"]
        return metric["train_au_mean_percentage"], metric["train_io_mean_MB_per_second"]

    def run(self, directory, settings):
        output = self.local / "output"
        everything = {
            **self.settings,
            "dataset.data_folder": directory / "data",
            "output.folder": output,
            "train.epochs": 3,
            "workflow.checkpoint": False,
            "workflow.generate_data": False,
            **settings,
        }
        command = ["mpiexec", "-n", "4", "dlio_benchmark", f"workload={self.name}_h100"]
        command += [
            f"hydra.run.dir={output}",
            *(f"++workload.{name}={value}" for name, value in everything.items()),
        ]
        environment = {**os.environ, "PATH": f"{os.environ['PATH']}:{self.local}"}
        done = subprocess.run(
            command, cwd=self.local, env=environment, capture_output=True, text=True, timeout=LIMIT_SECONDS
        )
        require(done.returncode == 0, f"DLIO failed:\n{done.stderr[-2000:]}")


def heaviest_load(workload):
    """Above this load the processors are the limit, and a figure says little about a file system."""
    workload.generate(workload.local)
    for load in LOADS:
        use, _ = workload.train(workload.local, load)
        if use >= LOCAL_USE_PERCENT_MIN:
            break
    return {"load": load, "on the local disk, %": use}


def train(place, name, step_seconds, settings):
    workload = Workload(place.local, name, step_seconds, settings)
    figures = {"load": place.dlio_load} if place.dlio_load else heaviest_load(workload)
    workload.generate(place.written)
    use, rate = workload.train(place.read, figures["load"])
    return {**figures, "accelerator use, %": use, "MiB/s": rate}


def unet3d(place):
    """Four accelerators, and one npz file of about 16 MB for each sample."""
    settings = {
        "dataset.num_files_train": 28 * place.scaled(8),
        "dataset.record_length": 16_000_000,
        "dataset.record_length_stdev": 4_000_000,
    }
    return train(place, "unet3d", 0.15, settings)


def resnet50(place):
    """Four accelerators, and TFRecord files of 1,251 samples of 115 kB."""
    settings = {
        "dataset.num_files_train": 4 * place.scaled(5),
        "reader.batch_size": 200,
    }
    return train(place, "resnet50", 0.112, settings)
