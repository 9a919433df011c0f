"""A user may do exactly what POSIX allows, and transactions that make the same missing parents merge."""

from checker.history import FAULT_ERRORS
from content import GROUPS

READ, WRITE, SEARCH = 4, 2, 1
# The bits that each attempt needs on the two folders and on the file.
NEEDS = {
    "read": dict(top=SEARCH, sub=SEARCH, file=READ),
    "snapshot": dict(top=SEARCH, sub=SEARCH, file=READ),
    "write": dict(top=SEARCH, sub=SEARCH, file=WRITE),
    "list": dict(top=SEARCH, sub=READ),
    "copy": dict(top=READ | SEARCH, sub=READ | SEARCH, file=READ),
    "remove": dict(top=READ | WRITE | SEARCH, sub=READ | WRITE | SEARCH),
}
IN_DOUBT = ("unknown", "gone", "hung")


def check_rights(history):
    for event in history.events["rights"]:
        for attempt in event["tries"]:
            if problem := _judge(event["user"], event["owner"], attempt):
                modes = {key: _octal(attempt[key]) for key in ["modes", "then"] if key in attempt}
                yield "rights", f"{event['user']} {problem} in {event['path']} at {event['at']:.1f}: {attempt | modes}"


def check_merges(history):
    for event in history.events["merge"]:
        fates = list(zip(event["users"], event["errors"]))
        committed = {str(n) for n, (_, error) in enumerate(fates) if error is None}
        doubtful = {str(n) for n, (_, error) in enumerate(fates) if error in IN_DOUBT}
        names = set(event["names"])
        # The winner's folders have mode 755, so everybody else must be refused, and the winner's other writers not.
        winners = {event["users"][int(name)] for name in names}
        if committed - names:
            yield "durable", f"a file is missing from merged parents: {event}"
        if names - committed - doubtful:
            yield "stale", f"a file that was not committed shows in merged parents: {event}"
        if len(winners) > 1:
            yield "rights", f"a user wrote in parents that another had made: {event}"
        elif any(user in winners and error in ("conflict", "denied", "exists") for user, error in fates):
            yield "apart", f"transactions that made the same parents did not merge: {event}"


def _judge(user, owner, attempt):
    """A snapshot gives a file only to one who could read it then, and can now or could just before its removal."""
    what, error = attempt["what"], attempt["error"]
    now = attempt["modes"], attempt.get("acls", {})
    moments = [now, (attempt["then"], attempt.get("acls_then", {})) if "then" in attempt else now]
    allowed = all(
        _rights(user, owner, modes[part], acls.get(part, {})) & bits == bits
        for modes, acls in moments
        for part, bits in NEEDS[what].items()
    )
    if not allowed and (error is None or attempt["secret"] or not attempt.get("survived", True)):
        return "did what is forbidden"
    if allowed and error == "denied":
        return "was refused what is allowed"
    if error not in (None, "denied", *FAULT_ERRORS):
        return "got an error that no fault explains"
    if error is None and (attempt.get("survived") or what in ("read", "snapshot") and not attempt["secret"]):
        return "was told of a success that was none"


def _rights(user, owner, mode, acl):
    """As Linux has them, which does not look at an ACL whose mask is empty. An ACL never names the owner's group as well."""
    mask, group = mode >> 3 & 7, GROUPS[user]
    if user == owner:
        return mode >> 6 & 7
    if not (acl and mask):
        return mask if group == GROUPS[owner] else mode & 7
    entries = [f"u:{user}", "g:" if group == GROUPS[owner] else f"g:{group}"]
    return next((acl[whom] & mask for whom in entries if whom in acl), mode & 7)


def _octal(modes):
    return {part: f"{mode:o}" for part, mode in modes.items()}
