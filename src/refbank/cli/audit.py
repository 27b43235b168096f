"""`refbank audit`: lists who decided what, when and why."""

from __future__ import annotations

from typing import Annotated

import typer

from refbank.cli.options import DEFAULT_CONFIG, ConfigOption, JsonOption, open_client
from refbank.cli.output import format_time, print_json, print_records
from refbank.cli.selection import (
    OptionalPartTypeArgument,
    SinceOption,
    UntilOption,
    parse_selection,
)
from refbank.protocol.records import AuditAction


def list_audit_entries(
    part_type: OptionalPartTypeArgument = None,
    since: SinceOption = None,
    until: UntilOption = None,
    action: Annotated[AuditAction | None, typer.Option(help="Only this action.")] = None,
    author: Annotated[str | None, typer.Option(help="Only this author or operator.")] = None,
    config: ConfigOption = DEFAULT_CONFIG,
    as_json: JsonOption = False,
) -> None:
    """List promotions, reviews, removals and administrators' changes, oldest first.

    Automatic promotions are not listed. An approval is recorded before it is
    applied, so one that then failed is listed too.
    """
    selection = parse_selection(None, since, until)
    with open_client(config) as client:
        entries = client.list_audit_entries(
            part_type, since=selection.since, until=selection.until, action=action, author=author
        )
    if as_json:
        print_json(entries)
        return
    print_records(
        {
            "Time": lambda entry: format_time(entry.created_at),
            "Action": lambda entry: entry.action,
            "Part type": lambda entry: entry.part_type,
            "Author": lambda entry: entry.author,
            "Operator": lambda entry: entry.operator,
            "Subject": lambda entry: entry.description,
            "Reason": lambda entry: entry.reason,
        },
        entries,
    )
