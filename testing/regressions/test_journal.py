"""The expected failures, the open bugs in journal/bugs and the lists of known issues must match."""

import os
import re
import runpy
from pathlib import Path

from harness.sandbox import REPOSITORY

MARKS = {
    ".py": re.compile(r'known_issue\(\s*"([^"]+)"'),
    ".rs": re.compile(r"// Known issue: ([\w-]+)"),
}
STATUS = re.compile(r"^\*\*Status:\*\* (fixed|partly fixed|open|kernel limit|not a bug)\. ", re.MULTILINE)
OPEN = ("open", "partly fixed")


def marked_slugs():
    slugs = set()
    for top in ("crates", "python", "testing"):
        for directory, children, names in os.walk(REPOSITORY / top):
            children[:] = [child for child in children if child != "target"]
            for source in (Path(directory, name) for name in names):
                if source.suffix in MARKS:
                    slugs.update(MARKS[source.suffix].findall(source.read_text()))
    return slugs - {"SLUG"}


def entries():
    """The text of each bug's file, by its slug."""
    files = (REPOSITORY / "journal/bugs").glob("*.md")
    return {file.stem: file.read_text() for file in files if file.name != "README.md"}


def open_entries():
    statuses = {slug: STATUS.search(text) for slug, text in entries().items()}
    return {slug: status.string for slug, status in statuses.items() if status and status[1] in OPEN}


def test_every_entry_has_a_status():
    assert [slug for slug, text in entries().items() if not STATUS.search(text)] == []


def test_every_entry_says_who_found_the_bug():
    assert [slug for slug, text in entries().items() if "\n\n**Found by.** " not in text] == []


def test_every_mark_names_an_open_bug():
    assert sorted(marked_slugs() - open_entries().keys()) == []


def test_every_open_bug_has_a_mark_or_says_why_no_test_can_show_it():
    testable = {
        slug for slug, text in open_entries().items() if not re.search(r"\*\*Test\.\*\* None\b.{20}", text)
    }
    assert sorted(testable - marked_slugs()) == []


def test_the_known_issues_are_exactly_the_open_bugs_and_the_readme_has_the_worst():
    readme = (REPOSITORY / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
    worst, others = (
        set(re.findall(r"journal/bugs/([\w-]+)\.md", text))
        for text in (readme, (REPOSITORY / "docs/known-issues.md").read_text())
    )
    assert worst | others == open_entries().keys()
    is_grave = re.compile(r"\*\*Kind:\*\* [^.]*(lost data|wrong answer|security)").search
    assert {slug for slug, text in open_entries().items() if is_grave(text)} <= worst


def test_the_index_is_current(capsys):
    runpy.run_path(str(REPOSITORY / "scripts/index-bugs"))
    index = (REPOSITORY / "journal/bugs/README.md").read_text()
    assert index == capsys.readouterr().out, "run scripts/index-bugs >journal/bugs/README.md"
