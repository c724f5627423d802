"""Weights that any process can make again, and a job of several ranks that saves or restores them."""

import os
import tempfile
from unittest import mock

import torch
import torch.distributed.checkpoint as checkpoint
from torch.distributed.tensor import Shard, distribute_tensor


def weights(seed):
    chance = torch.Generator().manual_seed(seed)
    shapes = {"large": (3000, 2001), "odd": (77, 3), "bias": (6,)}
    made = {name: torch.randn(shape, generator=chance) for name, shape in shapes.items()}
    return {**made, "half": made["large"][:1500].bfloat16()}


def assert_same(found, expected):
    torch.testing.assert_close(found, expected, rtol=0, atol=0)


def on_ranks(action, places):
    """Each rank is a process, and reaches the checkpoint by its own one of the `places`."""
    with tempfile.TemporaryDirectory() as rendezvous:
        torch.multiprocessing.spawn(_rank, (action, places, rendezvous), nprocs=len(places))


def _rank(rank, action, places, rendezvous):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    torch.distributed.init_process_group(
        "gloo", f"file://{rendezvous}/ranks", world_size=len(places), rank=rank
    )
    mesh = torch.distributed.init_device_mesh("cpu", (len(places),))
    whole = weights(seed=1 if action == "load" else 0)
    state = {name: distribute_tensor(tensor, mesh, [Shard(0)]) for name, tensor in whole.items()}
    # PyTorch would sync every file system of the host for each file that has no descriptor.
    mock.patch("os.sync").start()
    outcome = getattr(checkpoint, action)(state, checkpoint_id=places[rank])
    if action == "async_save":
        outcome.result()
    assert_same({name: tensor.full_tensor() for name, tensor in state.items()}, weights(seed=0))
    torch.distributed.destroy_process_group()
