"""A program that speaks the `pactfs batch` protocol, but does each request with the Python package.

Its argument is the folder in which that is installed.
"""

import base64
import importlib
import re
import sys

from syscalls import serve  # type: ignore[import-not-found]

sys.path.insert(0, sys.argv[1])
pactfs = importlib.import_module("pactfs")
client, transactions = pactfs.connect(), {}


def perform(op, txn=None, path=None, data="", offset=0, length=None, **fields):
    """A read or write at an odd offset goes through a file object."""
    files, data = transactions.get(txn, client), base64.b64decode(data)
    match op:
        case "begin":
            transactions[txn] = client.transaction()
            return {"txid": transactions[txn].id}
        case "commit" | "abort" if txn in transactions:
            getattr(transactions.pop(txn), op)()
        case "append":
            files.append(path, data)
        case "write" if offset % 2:
            with files.open(path, "r+b") as file:
                file.seek(offset)
                file.write(data)
        case "write":
            files.write(path, offset, data)
        case "read" if offset % 2:
            with files.open(path, "rb") as file:
                file.seek(offset)
                return {"data": base64.b64encode(file.read(length)).decode()}
        case "read":
            return {"data": base64.b64encode(files.read(path, offset, length)).decode()}
        case "create":
            files.open(path, "xb").close()
        case "truncate":
            files.truncate(path, fields["size"])
        case "stat":
            stat = files.stat(path)
            return {"size": stat.size, "links": stat.links}
        case "list":
            return {"names": files.listdir(path)}
        case "rename":
            files.rename(fields["from"], fields["to"])
        case "remove":
            files.remove(path)
        case "clone":
            files.copy(fields["from"], fields["to"], recursive=True)
    return {}


def describe(error):
    if isinstance(error, pactfs.errors.OutcomeUnknown):
        txid = re.search(r"\b\d+-\d+\b", str(error))
        return {"error": "unknown", "txid": txid and txid[0]}
    return {"error": re.sub(r"(?<=.)([A-Z])", r"_\1", type(error).__name__).lower()}


serve(perform, describe)
