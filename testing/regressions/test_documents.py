"""The documents' links, and the pages that the code names, must lead somewhere."""

import functools
import os
import re
from pathlib import Path

from harness.sandbox import REPOSITORY

CODE_BLOCK = re.compile(r"```.*?```", re.DOTALL)


def files(*suffixes: str) -> list[Path]:
    found = [file for file in REPOSITORY.iterdir() if file.is_file()]
    for top in ("crates", "deploy", "docs", "examples", "journal", "python", "scripts", "testing"):
        for directory, children, names in os.walk(REPOSITORY / top):
            children[:] = [child for child in children if child != "target" and not child.startswith(".")]
            found += (Path(directory, name) for name in names)
    return [file for file in found if file.suffix in suffixes]


@functools.cache
def prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text())


def headings(page: Path) -> list[str]:
    return re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)


def leads_somewhere(source: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = source.parent / path if path else source
    if not (anchor and target.suffix == ".md" and target.exists()):
        return target.exists()
    return anchor in (re.sub(r"[^\w\- ]", "", it.lower()).replace(" ", "-") for it in headings(target))


def test_every_link_in_a_document_leads_somewhere() -> None:
    links = [(page, link) for page in files(".md") for link in re.findall(r"\]\(([^):\s]+)\)", prose(page))]
    assert links
    assert [(page, link) for page, link in links if not leads_somewhere(page, link)] == []


def test_every_page_that_the_code_names_exists() -> None:
    code = "\n".join(file.read_text() for file in files(".rs", ".py", ".toml", ".yml", ".service"))
    links = set(re.findall(r"\b(?:docs|journal)/[a-z0-9/-]+\.md(?:#[a-z0-9-]+)?", code))
    sections = set(re.findall(r"'([A-Z][^'\n]+)' in ([a-z-]+\.md)", code))
    assert links and sections
    assert [link for link in links if not leads_somewhere(REPOSITORY / "README.md", link)] == []
    assert [title for title, page in sections if title not in headings(REPOSITORY / "docs" / page)] == []
