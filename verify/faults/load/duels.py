"""Two transactions overlap. Each asks for one field of the same file, and then changes that field, so at most one may commit."""

from collections.abc import Callable
from random import Random
from typing import Any

from load.transaction import Labelled, Mounted, Transaction, UnderRun

SIDES = "ab"


def duel(load: Any, draw: Random, settle: Callable[[Transaction, list], None]) -> None:
    """For `version` each overwrites the file, and leaves its size. For `links` each removes its own name if there is another."""
    field, folder = draw.choice(["version", "links"]), f"{load.root}/duel-{draw.getrandbits(48)}"
    ways = [(Labelled, "duel"), (Labelled, "duel"), (UnderRun, "run")]
    ways += [(Mounted, "mounted")] if load.mounts and field == "links" else []
    # Python's `stat` tells no version.
    clients = [client for client in load.clients if field == "links" or client.name != "python"]
    drawn = zip(SIDES, draw.choices(ways, k=2))
    txns = {side: kind(load.recorder, draw.choice(clients), purpose) for side, (kind, purpose) in drawn}
    told: dict[str, Any] = {}

    def steps(side: str, meanwhile: Callable[[], None]) -> list:
        def act(txn: Transaction, _draw: Random) -> None:
            told[side] = txn.field(path := f"{folder}/{side}", field)
            meanwhile()
            if field == "version":
                txn.arrange("write", path=path, offset=0, data=side.encode())
            elif told[side] > 1:
                txn.arrange("remove", path=path)

        return [act]

    def inner() -> None:
        settle(txns["b"], steps("b", lambda: None))
        # So that a failover may come between the two commits.
        load.rest(draw.choice([0, 0, 1]))

    if _build(load.observer, folder):
        settle(txns["a"], steps("a", inner))
        names = load.insist("list", path=folder).get("names", [])
        results = {side: txn.result for side, txn in txns.items()}
        load.recorder.add("duel", field=field, told=told, results=results, names=names, txns=[it.number for it in txns.values()])
    load.remove(folder)


def _build(client: Any, folder: str) -> bool:
    """Nothing is tried twice, since a first try that committed late would be a third party."""
    return (
        client.call("mkdir", path=folder)["ok"]
        and client.call("write", path=f"{folder}/a", offset=0, data=b"-")["ok"]
        and client.program.run("ln", f"{folder}/a", f"{folder}/b")[0] == 0
    )
