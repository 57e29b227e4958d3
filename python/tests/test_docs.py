"""The manual's links lead somewhere, and the journal's index is complete."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
INDEX = ROOT / "journal/README.md"
PAGES = [
    ROOT / "README.md",
    ROOT / "CHANGELOG.md",
    ROOT / "crates/FORMATS.md",
    ROOT / "testing/README.md",
    INDEX,
    *sorted((ROOT / "bench").glob("*.md")),
    *sorted((ROOT / "deploy").rglob("*.md")),
    *sorted((ROOT / "docs").rglob("*.md")),
]


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_a_heading():
    broken = []
    for page in PAGES:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: {path}#{anchor}")
    assert not broken, "\n".join(broken)


def test_every_decision_has_a_row_in_the_journals_index():
    listed = re.findall(r"^\| \[[^]]*\]\(([^)]*)\)", INDEX.read_text(), re.MULTILINE)
    entries = {entry.name for entry in INDEX.parent.glob("*.md")} - {INDEX.name}
    missing = sorted(entries - set(listed))
    assert not missing, f"add a row to journal/README.md for {', '.join(missing)}"


def test_the_index_of_bugs_is_current():
    printed = subprocess.check_output([sys.executable, ROOT / "scripts/index-bugs"], text=True)
    is_current = (ROOT / "journal/bugs/README.md").read_text() == printed
    assert is_current, "run `scripts/index-bugs > journal/bugs/README.md`"


def test_every_loop_of_restarts_waits_only_for_what_a_restart_could_worsen():
    loop = r"do\n.*systemctl restart reshard\n *until reshard status (\S+)"
    checks = [check for page in PAGES for check in re.findall(loop, page.read_text())]
    assert len(checks) >= 2 and set(checks) == {"--check-restart"}
