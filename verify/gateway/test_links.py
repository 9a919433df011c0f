"""Links, as an outsider uses them: by HTTP, by samtools, and in a real browser."""

import functools
import http.client
import http.server
import os
import random
import shutil
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from selenium import webdriver

from rig import MIB, PATIENCE_S, Cluster, User, begin_reply, eventually, fetch, run, send_head


@pytest.fixture
def browser() -> Iterator[Any]:
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or "chromium"
    quiet = ["disable-background-networking", "disable-component-update", "no-proxy-server"]
    for flag in ["headless", "disable-dev-shm-usage", "window-size=1200,700", *quiet, *["no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(f"--{flag}")
    # So that the browser calls nobody else.
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.set_capability("acceptInsecureCerts", True)
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver") or "chromedriver")) as driver:
        driver.set_script_timeout(PATIENCE_S)
        yield driver


def test_ranges_and_conditions(ada: User, bucket: str) -> None:
    content = random.randbytes(9 * MIB)
    ada.put(f"/{bucket}/a b", content)
    for url in [ada.share(f"/{bucket}") + "a%20b", ada.share(f"/{bucket}/a b")]:
        whole = fetch(url)
        assert whole.body == content and fetch(url, "HEAD").headers["content-length"] == str(len(content))
        for asked, expected in [("5-9", content[5:10]), ("3-", content[3:]), ("-7", content[-7:]), ("1-99999999", content[1:])]:
            part = fetch(url, headers={"Range": f"bytes={asked}"})
            assert part.status == 206 and part.body == expected
        assert fetch(url, headers={"Range": f"bytes={len(content)}-"}).status == 416
        assert fetch(url, headers={"If-None-Match": whole.headers["etag"]}).status == 304
        assert fetch(url, headers={"Range": "bytes=0-0", "If-Range": '"older"'}).status == 200


def test_a_link_gives_nothing_but_its_own_path(ada: User, bucket: str) -> None:
    for name in ["secret", "shared/file", "shared-too/file"]:
        ada.put(f"/{bucket}/{name}", name.encode())
    for name, target in [("up", "../secret"), ("out", f"/{bucket}/secret"), ("top", ".."), ("gone", "../no"), ("in", "file")]:
        ada.pactfs("ln", "-s", target, f"/{bucket}/shared/{name}")
    link, of_file = ada.share(f"/{bucket}/shared"), ada.share(f"/{bucket}/shared/file")
    assert fetch(link + "in").body == b"shared/file"
    for name in ["up", "out", "top/secret", "top/", "gone"]:
        refused = fetch(link + name)
        assert refused.code == "AccessDenied" and bucket.encode() not in refused.body
    for name in ["../secret", "%2e%2e/secret", "..%2fsecret", "/file", "%00", "%ff"]:
        assert fetch(link + name).code == "InvalidURI"
    assert [fetch(link + "file", method, body=b"x").status for method in ["PUT", "DELETE", "POST"]] == [405] * 3
    assert [fetch(of_file.removesuffix("file") + name).status for name in ["", "in", "file/"]] == [404] * 3
    assert fetch(link.replace(link.split("/")[-2], ada.key["access_key"]) + f"{bucket}/secret").status == 403

    ada.pactfs("mv", f"/{bucket}/shared", f"/{bucket}/moved")
    ada.pactfs("ln", "-s", "shared-too", f"/{bucket}/shared")
    assert fetch(link + "file").status == 403
    for path, why in [(f"/{bucket}/shared/file", "give the real path"), ("/", "top folder"), (f"/{bucket}/no", "not exist")]:
        with pytest.raises(AssertionError, match=why):
            ada.share(path)


@pytest.mark.parametrize("flags", [[], ["--pinned"]])
def test_a_link_gives_no_more_than_its_maker_may_read_now(cluster: Cluster, ada: User, eve: User, flags: list[str]) -> None:
    path = f"/{ada.name}/file"
    ada.put(path, b"hers")
    links = [user.share(f"/{ada.name}", *flags) + "file" for user in [eve, cluster.admin, ada]]
    assert [fetch(link).status for link in links] == [200, 200, 200]
    ada.pactfs("chmod", "600", path)
    assert [fetch(link).status for link in links] == [403, 403, 200]
    cluster.admin.pactfs("user", "revoke", ada.name)
    assert fetch(links[-1]).status == 403


def test_a_link_expires_and_can_be_revoked_in_a_download(ada: User, bucket: str) -> None:
    ada.put(f"/{bucket}/x", bytes(64 * MIB))
    brief = ada.share(f"/{bucket}", "--for", "2s")
    eventually(lambda: fetch(brief).code == "ExpiredToken")
    link = ada.json("share", "add", f"/{bucket}", "--for", "1h", "--pinned")
    assert ada.json("share", "list") == [link]
    assert [it["expires_ms"] for it in ada.json("snapshot", "list") if it["owner"] == ada.name] == [link["expires_ms"]]

    download = begin_reply(send_head("GET", link["url"] + "x", {}))
    ada.pactfs("share", "revoke", link["id"])
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        download.read()
    assert fetch(link["url"] + "x").status == 403 and ada.json("share", "list") == []
    with pytest.raises(AssertionError, match="at most for 7 days"):
        ada.share(f"/{bucket}", "--for", "8d", "--pinned")
    assert not [it for it in ada.json("snapshot", "list") if it["owner"] == ada.name]


def test_a_download_never_mixes_two_versions(ada: User, bucket: str) -> None:
    ada.put(f"/{bucket}/x", bytes(64 * MIB))
    live, pinned = (begin_reply(send_head("GET", ada.share(f"/{bucket}/x", *flags), {})) for flags in [[], ["--pinned"]])
    ada.put(f"/{bucket}/x", b"\1" * (64 * MIB))
    assert pinned.read() == bytes(64 * MIB)
    with pytest.raises((http.client.IncompleteRead, ConnectionError)):
        live.read()


def test_a_pinned_bam_matches_its_index(ada: User, bucket: str, sample: Path, tmp_path: Path) -> None:
    ada.pactfs("put", "-r", sample, f"/{bucket}/run")
    link, region = ada.share(f"/{bucket}/run", "--pinned"), "chr1:200001-200500"
    ada.put(f"/{bucket}/run/sample.bam", b"half of a newer one")
    ada.pactfs("rm", f"/{bucket}/run/sample.bam.bai")
    expected = run("samtools", "view", sample / "sample.bam", region)
    assert expected and run("samtools", "view", link + "sample.bam", region, cwd=tmp_path) == expected


def test_only_allowed_origins_get_an_answer(cluster: Cluster, ada: User, bucket: str) -> None:
    link = ada.share(f"/{bucket}").removeprefix(ada.endpoint)

    def allowed(url: str) -> list[bool]:
        replies = [fetch(url, "OPTIONS", {"Origin": origin}) for origin in ["https://lab.test", "https://other.test"]]
        return ["access-control-allow-origin" in reply.headers for reply in replies]

    assert (allowed(ada.endpoint + link), allowed(f"{ada.endpoint}/{bucket}")) == ([True, True], [False, False])
    with cluster.another_gateway("--allow-origin", "https://lab.test") as (url, _):
        assert allowed(url + link) == allowed(f"{url}/{bucket}") == [True, False]


def test_a_browser_runs_no_file_and_shows_names_as_text(ada: User, bucket: str, browser: Any) -> None:
    names = ['"><img src=x onerror=alert(1)>', "a?b#c", "javascript:alert(1)", "page.html"]
    for name in names:
        page = b"<title>inert</title><script>document.title = 'ran'</script>"
        ada.s3.put_object(Bucket=bucket, Key=name, Body=page, ContentType="text/html")
    link = ada.share(f"/{bucket}")
    browser.get(link.removesuffix("/"))
    anchors = browser.find_elements("tag name", "a")
    assert [anchor.text for anchor in anchors] == names and not browser.find_elements("tag name", "img")
    for reply in [fetch(anchor.get_attribute("href")) for anchor in anchors]:
        assert (reply.body, reply.headers["content-type"]) == (page, "application/octet-stream")
    browser.get(ada.s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "page.html"}))
    assert browser.title == "inert"


def test_igv_shows_the_reads_of_a_link(cluster: Cluster, ada: User, sample: Path, browser: Any, tmp_path: Path) -> None:
    shutil.copy(os.environ["IGV_SCRIPT"], tmp_path / "igv.js")
    (tmp_path / "index.html").write_text('<script src="igv.js"></script><div id="igv"></div>')
    site = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    )
    threading.Thread(target=site.serve_forever, daemon=True).start()
    ada.pactfs("put", "-r", sample, f"/{ada.name}")
    with cluster.another_gateway(with_tls=True) as (url, _):
        link = ada.share(f"/{ada.name}", "--pinned").replace(ada.endpoint, url)
        browser.get(f"http://127.0.0.1:{site.server_port}/")
        shown = browser.execute_async_script(
            """
            const [link, done] = arguments;
            igv.createBrowser(document.getElementById("igv"), {
              loadDefaultGenomes: false,
              reference: { id: "test", fastaURL: link + "ref.fa", indexURL: link + "ref.fa.fai" },
              locus: "chr1:300001-300200",
              tracks: [{ type: "alignment", format: "bam", url: link + "sample.bam", indexURL: link + "sample.bam.bai" }],
            }).then(async (igv) => {
              const reads = await igv.findTracks("type", "alignment")[0].getFeatures("chr1", 300000, 300200, 1);
              done(reads.allAlignments().map((read) => read.readName));
            }).catch((error) => done(String(error)));
            """,
            link,
        )
        browser.save_screenshot(tmp_path / "igv.png")
    site.shutdown()
    assert {f"read{at}" for at in range(299_910, 300_200, 10)} <= set(shown), shown


def test_the_dashboard_shows_the_gateway(ada: User, browser: Any) -> None:
    browser.get(ada.json("dashboard")["link"])
    eventually(lambda: f"gw1 live {ada.endpoint}" in " ".join(browser.find_element("id", "gateways").text.split()))


def test_long_ranges_give_their_bytes_by_key_and_by_link(ada: User, bucket: str) -> None:
    content, dice = random.randbytes(21 * MIB), random.Random(1)
    ada.put(f"/{bucket}/x", content)
    link = ada.share(f"/{bucket}/x")
    for length in [4 * MIB, 4 * MIB + 1, 8 * MIB, 8 * MIB + 1, 19 * MIB]:
        for first in [0, dice.randrange(2 * MIB), 16 * MIB]:
            asked = {"Range": f"bytes={first}-{first + length - 1}"}
            for reply in [fetch(link, headers=asked), ada.send("GET", f"/{bucket}/x", asked)]:
                assert reply.status == 206 and reply.body == content[first : first + length], asked


def test_an_acl_opens_and_closes_a_bucket_to_keys_and_links(ada: User, eve: User, bucket: str) -> None:
    def is_listed() -> bool:
        return bucket in [it["Name"] for it in eve.s3.list_buckets()["Buckets"]]

    assert not is_listed()
    ada.pactfs("setfacl", "-m", f"u:{eve.name}:rx,d:u:{eve.name}:rx", f"/{bucket}")
    ada.s3.put_object(Bucket=bucket, Key="deep/x", Body=b"shared")
    links = [eve.share(f"/{bucket}", *flags) + "deep/x" for flags in [[], ["--pinned"]]]
    assert is_listed() and {eve.read(bucket, "deep/x"), *(fetch(link).body for link in links)} == {b"shared"}
    assert eve.send("PUT", f"/{bucket}/deep/x", body=b"mine").status == 403
    ada.pactfs("setfacl", "-x", f"u:{eve.name}", f"/{bucket}/deep/x")
    assert {eve.send("GET", f"/{bucket}/deep/x").status, *(fetch(link).status for link in links)} == {403}
    ada.pactfs("setfacl", "-x", f"u:{eve.name}", f"/{bucket}")
    assert not is_listed()


def test_stalled_downloads_hold_a_few_mib_each(cluster: Cluster, ada: User, bucket: str) -> None:
    """Each says where its range ends, and so is read ahead as far as the gateway allows."""
    size, count = 32 * MIB, 200
    ada.put(f"/{bucket}/x", random.randbytes(size))
    link = ada.share(f"/{bucket}/x")
    with cluster.another_gateway() as (endpoint, process):

        def peak_mib() -> int:
            return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10

        before, url = peak_mib(), endpoint + link.removeprefix(ada.endpoint)
        downloads = [begin_reply(send_head("GET", url, {"Range": f"bytes=0-{size - 1}"})) for _ in range(count)]
        for download in downloads:
            assert len(download.read(5 * MIB)) == 5 * MIB
        assert peak_mib() - before < 512 + 6 * count
