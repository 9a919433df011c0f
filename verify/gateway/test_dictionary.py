"""Random calls beside a dictionary. GATEWAY_SEEDS, such as `100-200`, names other seeds.

The dictionary knows nothing of folders or hard links. A write through the link `current` may be refused, or one that makes a file
of a folder, and must then change nothing.
"""

import os
import random
from collections.abc import Callable
from urllib.parse import quote_plus
from xml.etree import ElementTree

import pytest
from botocore.exceptions import ClientError

from rig import User

FIRST_SEED, LAST_SEED = map(int, os.environ.get("GATEWAY_SEEDS", "1-3").split("-"))
# A refused key of a deletion once kept the folders of the others.
SEEDS = [*range(FIRST_SEED, LAST_SEED + 1), 502]
NAMES = ["a", "a b", "a+b", "a%20b", " a", "a\r", "<&>", "é"]
FOLDERS = ["", "", "d/", "d/e/", "d e/"]
CALLS = 150
REFUSALS = {"AccessDenied", "PathConflict"}


class Bucket:
    def __init__(self, user: User, name: str, dice: random.Random) -> None:
        self.user, self.name, self.dice, self.s3 = user, name, dice, user.s3
        self.objects: dict[str, bytes] = {}
        # A symbolic link shows what its target has, until it is written itself.
        self.links = {"latest": "real/v1", "a": "real/v2"}
        for key in ["real/v1", "real/v2", "real/v3"]:
            self.put(key)
        for link, target in [*self.links.items(), ("current", "real")]:
            user.pactfs("ln", "-s", target, f"/{name}/{link}")
        for twin in ["twin", "a b"]:
            user.pactfs("ln", f"/{name}/real/v3", f"/{name}/{twin}")
            self.objects[twin] = self.objects["real/v3"]

    def expected(self) -> dict[str, bytes]:
        return self.objects | {link: self.objects[target] for link, target in self.links.items() if target in self.objects}

    def any_key(self) -> str:
        linked = ["latest", "twin", "real/v1", "real/v2", "real/v3", "current/v1", "current/new"]
        made_up = self.dice.choice(FOLDERS) + self.dice.choice(NAMES)
        return self.dice.choice([self.dice.choice(linked), made_up, made_up, self.dice.choice([*self.expected(), "d"])])

    def note(self, key: str, content: bytes | None) -> None:
        self.links.pop(key, None)
        self.objects.pop(key, None)
        self.objects |= {} if content is None else {key: content}

    def put(self, key: str) -> None:
        content = b"" if key.endswith("/") else self.dice.randbytes(4)
        self.s3.put_object(Bucket=self.name, Key=key, Body=content)
        self.note(key, content)

    def put_folder(self, _: str) -> None:
        self.put(self.dice.choice([*FOLDERS[2:], "current/"]))

    def delete(self, key: str) -> None:
        self.s3.delete_object(Bucket=self.name, Key=key)
        self.note(key, None)

    def delete_some(self, _: str) -> None:
        keys = {self.any_key() for _ in range(3)}
        answer = self.s3.delete_objects(Bucket=self.name, Delete={"Objects": [{"Key": key} for key in sorted(keys)]})
        assert {it["Key"] for it in answer.get("Deleted", []) + answer.get("Errors", [])} == keys
        assert {it["Code"] for it in answer.get("Errors", [])} <= REFUSALS
        for deleted in answer.get("Deleted", []):
            self.note(deleted["Key"], None)

    def copy_by(self, way: Callable[[str], None], key: str) -> None:
        sources = {name: content for name, content in self.expected().items() if not name.endswith("/")}
        if sources and not key.endswith("/"):
            source = self.dice.choice(sorted(sources))
            way(source)
            self.note(key, sources[source])

    def copy(self, key: str) -> None:
        def as_a_form(source: str) -> None:
            headers = {"x-amz-copy-source": quote_plus(f"{self.name}/{source}"), "x-amz-metadata-directive": "REPLACE"}
            reply = self.user.send("PUT", f"/{self.name}/{quote_plus(key, '/').replace('+', '%20')}", headers, b"")
            if reply.status != 200:
                raise ClientError({"Error": {"Code": reply.code}}, "CopyObject")

        self.copy_by(as_a_form, key)

    def copy_in_parts(self, key: str) -> None:
        def in_one_part(source: str) -> None:
            where = {"Bucket": self.name, "Key": key}
            where["UploadId"] = self.s3.create_multipart_upload(**where)["UploadId"]
            part = self.s3.upload_part_copy(**where, PartNumber=1, CopySource={"Bucket": self.name, "Key": source})
            parts = [{"PartNumber": 1, "ETag": part["CopyPartResult"]["ETag"]}]
            self.s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})

        self.copy_by(in_one_part, key)

    def found(self) -> dict[str, bytes]:
        """The listing is not percent-encoded, as rclone's is not."""
        listing = ElementTree.fromstring(self.user.send("GET", f"/{self.name}").body)
        return {key.text: self.user.read(self.name, key.text) for key in listing.iterfind(".//{*}Key") if key.text}


@pytest.mark.parametrize("seed", SEEDS)
def test_a_call_changes_its_own_key_and_no_other(ada: User, bucket: str, seed: int) -> None:
    dice, refused = random.Random(seed), 0
    it = Bucket(ada, bucket, dice)
    for _ in range(CALLS):
        call, key = dice.choice([it.put, it.put_folder, it.delete, it.delete_some, it.copy, it.copy_in_parts]), it.any_key()
        try:
            call(key)
        except ClientError as error:
            assert error.response["Error"]["Code"] in REFUSALS, (call.__name__, key)
            refused += 1
        assert it.found() == it.expected(), (call.__name__, key)
    assert refused < CALLS / 3
