"""Builds and runs the tests side by side, each on cores of its own. See `scripts/test`."""
