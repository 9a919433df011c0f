"""Judges what only `--operations` records. What an upgrade does to other work is judged by all the other checks."""

from collections.abc import Iterator

from checker.history import FAULT_ERRORS, History

Breaches = Iterator[tuple[str, str]]
NEWEST_FORMAT = 9


def check_quotas(history: History) -> Breaches:
    for event in history.events["quota"]:
        when, after = f"at {event['at']:.1f}", event["after"]
        owned_bytes, owned_files = sum(after.values()), len(after) + 1  # Her folder counts too.
        made = {it["name"]: it["size"] for it in event["tries"] if it["committed"]}
        if after != event["before"] | made:
            yield "quotas", f"{when} the tenant's files were not those that had committed: {event}"
        if event["counted"] != [owned_bytes, owned_files]:
            yield "quotas", f"{when} she owned {[owned_bytes, owned_files]}, and was said to own {event['counted']}"
        if owned_bytes > event["bytes_max"] or owned_files > event["files_max"]:
            yield "quotas", f"{when} she owned {[owned_bytes, owned_files]} of {[event['bytes_max'], event['files_max']]}"
        for it in event["tries"]:
            fits = owned_bytes + it["size"] <= event["bytes_max"] and owned_files < event["files_max"]
            if it["error"] == "no_space" and "may own" in it["message"] and fits:
                yield "quotas", f"{when} a file was refused that fits: {it}"
            elif it["error"] not in (None, *FAULT_ERRORS):
                yield "quotas", f"{when} a file was refused for no reason: {it}"
    for event in history.events["usage"]:
        if event["found"] != event["counted"]:
            yield "quotas", f"in the end users owned {event['found']}, and were said to own {event['counted']}"


def check_revocations(history: History) -> Breaches:
    for event in history.events["revocation"]:
        user, names = event["user"], set(event["in_the_end"])
        if event["served"] or names & {"late", "later"}:
            yield "revoked", f"{user} was served after his revocation had returned: {event}"
        if "out" in names and "out" not in event["at_once"]:
            yield "revoked", f"{user}'s job was published after his revocation had returned: {event}"
        if ("out" in names) != (event["job"] == "published"):
            yield "jobs", f"{user}'s job is {event['job']}, and his folder holds {sorted(names)}"
    for event in history.events["revoked_key"]:
        if event["code"] == 0:
            yield "revoked", f"the revoked key of {event['user']} worked at {event['at']:.1f}"


def check_upgrade(history: History) -> Breaches:
    for event in history.events["finalize"]:
        if (event["code"], event["format"]) != ((1, 1) if event["old"] else (0, NEWEST_FORMAT)):
            yield "upgrade", f"`finalize` went wrong: {event}"
    if history.events["operations_begun"]:
        errors = {it["error"] for event in history.events["quota"] for it in event["tries"]}
        if not errors >= {None, "no_space"}:
            yield "harness", "the tenant was never both served and refused"
        for kind in ["finalize", "usage", "revocation", "revoked_key"]:
            if not history.events[kind]:
                yield "harness", f"the record has no `{kind}` event"
