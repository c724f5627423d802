"""Programs that map their files: numpy, Hugging Face data sets and safetensors."""

import multiprocessing
import os
import time

import numpy
from harness import MIB, measured, on_ranks, require

TOKENS_IN_SAMPLE, SAMPLES_IN_BATCH, BATCHES = 1024, 12, 500


def write_tokens(place, mib):
    tokens = numpy.frombuffer(numpy.random.bytes(mib * MIB), dtype=numpy.uint16)
    tokens.tofile(place.written / "tokens")
    return tokens


def map_tokens(directory):
    return numpy.memmap(directory / "tokens", dtype=numpy.uint16, mode="r")


def read_samples(mapped, tokens, starts):
    for start in starts:
        sample = slice(start, start + TOKENS_IN_SAMPLE)
        require(mapped[sample].tobytes() == tokens[sample].tobytes(), f"the sample at token {start} differs")


def warm_memmap(place):
    """Samples a memmap whose pages are all present: alone, and beside a process that keeps opening it."""
    tokens = write_tokens(place, place.scaled(256))
    mapped = map_tokens(place.read)
    require(numpy.array_equal(mapped, tokens), "the tokens differ")

    def samples_per_second():
        count, began = 0, time.monotonic()
        while time.monotonic() < began + 3:
            read_samples(mapped, tokens, numpy.random.randint(len(tokens) - TOKENS_IN_SAMPLE, size=100))
            count += 100
        return count / (time.monotonic() - began)

    def keep_opening():
        while True:
            os.close(os.open(place.read / "tokens", os.O_RDONLY))
            time.sleep(0.01)

    alone = samples_per_second()
    opener = multiprocessing.get_context("fork").Process(target=keep_opening, daemon=True)
    opener.start()
    beside = samples_per_second()
    opener.kill()
    opener.join()
    return {"samples/s alone": alone, "samples/s beside opens": beside}


def memmap_per_batch(place):
    """Makes a new memmap for each batch, as nanoGPT does, and reads the same samples twice."""
    tokens = write_tokens(place, place.scaled(1024))
    batches = numpy.random.randint(
        len(tokens) - TOKENS_IN_SAMPLE, size=(place.scaled(BATCHES), SAMPLES_IN_BATCH)
    )
    figures = {"MiB used in a pass": batches.size * TOKENS_IN_SAMPLE * tokens.itemsize / MIB}
    with place.published() as read:
        for name in ["first", "second"]:
            with measured() as cost:
                for batch in batches:
                    read_samples(map_tokens(read), tokens, batch)
            figures[f"{name} pass, samples/s"] = batches.size / cost.seconds
            figures[f"{name} pass, MiB fetched"] = cost.fetched_mib
    return figures


def hugging_face(place):
    """Eight ranks open one data set, and each reads a thousandth of its rows."""
    import datasets

    datasets.disable_progress_bars()
    rows = [numpy.random.bytes(4000) for _ in range(place.scaled(250_000))]
    datasets.Dataset.from_dict({"row": rows}).save_to_disk(str(place.written / "set"))

    def load(rank):
        loaded = datasets.load_from_disk(str(place.read / "set"))
        require(len(loaded) == len(rows), "rows are missing")
        for index in range(rank, len(rows), 1000):
            require(loaded[index]["row"] == rows[index], f"row {index} differs")

    cost = on_ranks(8, load)
    return {"seconds": cost.seconds, "times fetched": cost.fetched_mib * MIB / (len(rows) * 4000)}


def safetensors(place):
    """Four ranks each load all of one file of weights, and compare every value."""
    import safetensors.torch
    import torch

    torch.set_num_threads(1)  # The ranks are forked, and a pool of threads would not survive that.
    count, mib_each = place.scaled(64), 32

    def random():
        return torch.frombuffer(bytearray(numpy.random.bytes(mib_each * MIB)), dtype=torch.int64)

    weights = {f"layer{number}": random() for number in range(count)}
    safetensors.torch.save_file(weights, place.written / "weights")

    def load(_):
        loaded = safetensors.torch.load_file(place.read / "weights")
        require(all(torch.equal(loaded[name], weights[name]) for name in weights), "a tensor differs")

    cost = on_ranks(4, load)
    return {"seconds": cost.seconds, "times fetched": cost.fetched_mib / (count * mib_each)}
