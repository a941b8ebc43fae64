"""Every relative link in the pages that users read leads to a file, and to a heading in it."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("bench/**/*.md")]


def prose(page):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page.read_text())


def anchors(page):
    """The anchors that GitHub gives a page's headings."""
    headings = re.findall(r"(?m)^#+ (.+)$", prose(page))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page):
    """Yield the file and the anchor of each link that has no scheme."""
    for path, anchor in re.findall(r"\]\(([^):#\s]*)#?([^):\s]*)\)", prose(page)):
        yield (page.parent / path if path else page).resolve(), anchor


def test_every_link_and_anchor_resolves():
    broken = [
        f"{page.relative_to(ROOT)} -> {target}#{anchor}"
        for page in PAGES
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


def test_the_index_lists_every_page_of_the_manual():
    listed = {target for target, _ in links(ROOT / "docs/README.md")}
    pages = {page.resolve() for page in ROOT.glob("docs/**/*.md") if page.name != "README.md"}
    assert pages and pages <= listed


def test_each_known_issue_names_a_test_that_is_expected_to_fail():
    named = re.findall(r"`(test_\w+)`", (ROOT / "README.md").read_text())
    tests = [
        part
        for path in ROOT.glob("tests/**/test_*.py")
        for part in path.read_text().split("\n\n\n")
    ]
    marked = [part.partition("def test_") for part in tests]
    failing = {
        f"test_{rest.partition('(')[0]}"
        for marks, _, rest in marked
        if re.search(r"xfail|known\w*\(", marks)
    }
    assert named and not set(named) - failing
