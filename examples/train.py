"""An ordinary PyTorch training run, which knows nothing of Catena.

It teaches a small network to tell the direction of stripes in noisy pictures, read from WebDataset shards by
several workers. It saves a checkpoint after each epoch, and starts from the latest that it finds.

    python examples/train.py DATA_DIRECTORY RUN_DIRECTORY
"""

import argparse
import hashlib
import os
import random
from pathlib import Path

import numpy
import torch
import webdataset
from torch import nn

SHARDS, PICTURES_PER_SHARD, SIDE, DIRECTIONS = 8, 256, 32, 8


def make_shards(directory):
    directory.mkdir(parents=True, exist_ok=True)
    chance = numpy.random.default_rng(0)
    rows, columns = numpy.mgrid[:SIDE, :SIDE]
    for shard in range(SHARDS):
        with webdataset.TarWriter(str(directory / f"{shard}.tar")) as tar:
            for number in range(PICTURES_PER_SHARD):
                direction = int(chance.integers(DIRECTIONS))
                angle = numpy.pi * direction / DIRECTIONS
                stripes = numpy.sin(
                    rows * numpy.sin(angle) + columns * numpy.cos(angle) + chance.uniform(0, 7)
                )
                picture = (stripes + chance.normal(0, 2.5, stripes.shape)).astype("float32")
                tar.write({"__key__": f"{shard}-{number}", "npy": picture[None], "cls": direction})
    (directory / "complete").touch()


def batches(directory, epoch):
    shards = [str(directory / f"{shard}.tar") for shard in range(SHARDS)]
    random.Random(epoch).shuffle(shards)
    samples = webdataset.WebDataset(shards, shardshuffle=False).decode().to_tuple("npy", "cls")
    return torch.utils.data.DataLoader(samples, batch_size=32, num_workers=2)


def make_model():
    return nn.Sequential(
        nn.Conv2d(1, 16, 7),
        nn.ReLU(),
        nn.AvgPool2d(2),
        nn.Flatten(),
        nn.Dropout(0.2),
        nn.Linear(16 * 13 * 13, 512),
        nn.ReLU(),
        nn.Linear(512, DIRECTIONS),
    )


def train_epoch(model, optimiser, loader):
    losses = []
    for pictures, directions in loader:
        loss = nn.functional.cross_entropy(model(pictures), directions)
        optimiser.zero_grad()
        loss.backward()
        optimiser.step()
        losses.append(loss.item())
    return sum(losses) / len(losses)


def train(data, run, epochs):
    torch.manual_seed(0)
    torch.set_num_threads(1)
    model = make_model()
    optimiser = torch.optim.Adam(model.parameters(), lr=3e-4)
    latest, done = run / "latest.pt", 0
    if latest.exists():
        saved = torch.load(latest)
        model.load_state_dict(saved["model"])
        optimiser.load_state_dict(saved["optimiser"])
        torch.set_rng_state(saved["random"])
        done = saved["epoch"]
        print(f"resumed after epoch {done}", flush=True)
    for epoch in range(done + 1, epochs + 1):
        loss = train_epoch(model, optimiser, batches(data, epoch))
        state = {"model": model.state_dict(), "optimiser": optimiser.state_dict()}
        torch.save({**state, "random": torch.get_rng_state(), "epoch": epoch}, run / "next.pt")
        os.rename(run / "next.pt", latest)
        print(f"epoch {epoch}: loss {loss:.4f}", flush=True)
    weights = nn.utils.parameters_to_vector(model.parameters()).detach().numpy()
    print(f"weights: {hashlib.sha256(weights).hexdigest()}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("run", type=Path)
    parser.add_argument("--epochs", type=int, default=6)
    arguments = parser.parse_args()
    if not (arguments.data / "complete").exists():
        make_shards(arguments.data)
    arguments.run.mkdir(parents=True, exist_ok=True)
    train(arguments.data, arguments.run, arguments.epochs)
