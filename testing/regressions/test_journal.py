"""The expected failures, the open bugs in journal/bugs and the README's known issues must match."""

import os
import re
import runpy
from collections.abc import Iterator
from pathlib import Path

from harness.sandbox import REPOSITORY

MARKS = {
    ".py": re.compile(r'known_issue\(\s*"([^"]+)"'),
    ".rs": re.compile(r"// Known issue: ([\w-]+)"),
}
STATUS = re.compile(r"^\*\*Status:\*\* (fixed|partly fixed|open|kernel limit|not a bug)\. ", re.MULTILINE)
OPEN = ("open", "partly fixed")


def sources() -> Iterator[Path]:
    for top in ("crates", "python", "scripts", "testing"):
        for directory, children, names in os.walk(REPOSITORY / top):
            children[:] = [child for child in children if child != "target"]
            yield from (Path(directory, name) for name in names if Path(name).suffix in MARKS)


def marked_slugs():
    return {slug for source in sources() for slug in MARKS[source.suffix].findall(source.read_text())} - {
        "SLUG"
    }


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


def test_every_test_that_an_entry_names_exists() -> None:
    """A test's name is a sentence, so any name of four words or more is taken for one."""
    words = {word for source in sources() for word in re.findall(r"\w+", source.read_text())}
    named = {
        (slug, name)
        for slug, text in entries().items()
        for name in re.findall(r"`(\w+)[`\[]", text.partition("**Test.**")[2])
    }
    assert sorted((slug, name) for slug, name in named if name.count("_") >= 3 and name not in words) == []


def test_the_known_issues_are_exactly_the_open_bugs():
    issues = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2]
    assert set(re.findall(r"journal/bugs/([\w-]+)\.md", issues)) == open_entries().keys()


def test_the_index_is_current(capsys):
    runpy.run_path(str(REPOSITORY / "scripts/index-bugs"))
    index = (REPOSITORY / "journal/bugs/README.md").read_text()
    assert index == capsys.readouterr().out, "run scripts/index-bugs >journal/bugs/README.md"
