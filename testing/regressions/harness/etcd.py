"""The lab's etcd, as its operator sees it."""

from typing import Any

from .lab import Lab


def etcdctl_environment(lab: Lab, urls: str) -> dict[str, str]:
    """What `etcdctl.env` of the installation guide sets."""
    root = lab.directory / "etcd-certificates" / "root"
    files = {"CACERT": "ca.pem", "CERT": "cert.pem", "KEY": "key.pem"}
    return {"ETCDCTL_ENDPOINTS": urls} | {f"ETCDCTL_{name}": str(root / file) for name, file in files.items()}


def etcdctl(lab: Lab, urls: str, *words: str, check: bool = False) -> Any:
    return lab.run("etcdctl", *words, check=check, environment=etcdctl_environment(lab, urls))
