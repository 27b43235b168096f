"""Keeps the source layout and the documents consistent."""

import ast
import graphlib
import re
import tomllib
from pathlib import Path

from refbank.release import RELEASE

ROOT_DIRECTORY = Path(__file__).parents[1]
SOURCE_DIRECTORY = ROOT_DIRECTORY / "src" / "refbank"


def list_imported_names(path):
    names = []
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return names


def list_imported_packages(path, parent="refbank"):
    """Return the modules and packages directly below `parent` that `path` imports from."""
    names = [name for name in list_imported_names(path) if name.startswith(f"{parent}.")]
    return {name.removeprefix(f"{parent}.").partition(".")[0] for name in names}


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text("utf-8"), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_packages_import_only_those_above_them_in_the_architecture_guide():
    guide = read_prose(ROOT_DIRECTORY / "docs" / "architecture.md")
    layers = re.findall(r"^\| `(\w+)` \|", guide.partition("## Source layout")[2], re.MULTILINE)
    assert set(layers) == {path.parent.name for path in SOURCE_DIRECTORY.glob("*/__init__.py")}
    for index, layer in enumerate(layers):
        for path in (SOURCE_DIRECTORY / layer).rglob("*.py"):
            assert not list_imported_packages(path) & set(layers[index + 1 :]), path
    for path in SOURCE_DIRECTORY.glob("[a-z]*.py"):
        assert not list_imported_packages(path) & set(layers), path


def test_no_package_has_an_import_cycle_among_its_modules_and_subpackages():
    for directory in (path.parent for path in SOURCE_DIRECTORY.rglob("__init__.py")):
        parent = ".".join(directory.relative_to(SOURCE_DIRECTORY.parent).parts)
        if parent in ("refbank.search", "refbank.search.cpu"):  # An index's parts build themselves.
            continue
        graph = graphlib.TopologicalSorter()
        for path in directory.rglob("*.py"):
            name = path.relative_to(directory).with_suffix("").parts[0]
            graph.add(name, *list_imported_packages(path, parent) - {name})
        graph.prepare()  # Raises CycleError with the names in the cycle.


def test_only_the_demo_imports_the_testing_package():
    for path in (SOURCE_DIRECTORY / "cli").glob("*.py"):
        assert "testing" not in list_imported_packages(path), path


def test_links_between_documents_resolve():
    broken_links = []
    for pattern in ("*.md", "docs/**/*.md", "journal/**/*.md"):
        for path in ROOT_DIRECTORY.glob(pattern):
            for link in re.findall(r"\]\((?!https?:)([^) ]+)\)", read_prose(path)):
                name, _, anchor = link.partition("#")
                target = path.parent / (name or path.name)
                if not target.exists() or (anchor and anchor not in list_anchors(target)):
                    broken_links.append(f"{path.name}: {link}")
    assert not broken_links, "\n".join(broken_links)


def test_the_release_constant_matches_the_package():
    project = tomllib.loads((ROOT_DIRECTORY / "pyproject.toml").read_text("utf-8"))["project"]
    assert project["version"] == RELEASE, "change src/refbank/release.py too"
