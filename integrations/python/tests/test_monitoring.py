"""The dashboard in a real browser, and every node's metrics and logs."""

import contextlib
import http.client
import itertools
import json
import shutil
import socket
import ssl
import subprocess
import urllib.error
import urllib.request

import pytest
from conftest import PATIENCE_S, Cluster, eventually
from prometheus_client.parser import text_string_to_metric_families
from selenium import webdriver

import pactfs


class Page:
    def __init__(self, driver):
        self.driver = driver

    def open(self, link):
        self.driver.get("about:blank")
        self.driver.get(link)

    def text(self, selector):
        """What is visible. It is read in one step, since the page replaces its elements every second."""
        script = "return [...document.querySelectorAll(arguments[0])].filter(it => it.checkVisibility()).map(it => it.innerText)"
        return " ".join(" ".join(self.driver.execute_script(script, selector)).split())

    def shows(self, selector, words):
        eventually(lambda: words in self.text(selector))

    def choose_job(self, name):
        self.shows("#jobs", name)
        script = "[...document.querySelectorAll('#jobs button')].find(it => it.textContent == arguments[0]).click()"
        self.driver.execute_script(script, name)

    def has_painted(self, chart, tone):
        script = """
            const canvas = document.querySelector(arguments[0] + ' canvas');
            const tone = parseInt(getComputedStyle(canvas).getPropertyValue('--' + arguments[1]).slice(1), 16);
            const { data } = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
            const matches = (at) => [16, 8, 0].every((shift, n) => Math.abs(data[at + n] - (tone >> shift & 255)) < 8);
            return data.some((alpha, at) => at % 4 == 3 && alpha > 128 && matches(at - 3));
        """
        return self.driver.execute_script(script, chart, tone)

    def script_errors(self):
        return [it for it in self.driver.get_log("browser") if it["level"] == "SEVERE" and it["source"] != "network"]


@pytest.fixture
def page():
    browser, driver = shutil.which("chromium"), shutil.which("chromedriver")
    if not (browser and driver):
        pytest.skip("install chromium and chromium-driver")
    options = webdriver.ChromeOptions()
    options.binary_location = browser
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in ["headless", "no-sandbox", "disable-dev-shm-usage", "no-proxy-server", "window-size=1400,1200"]:
        options.add_argument(f"--{flag}")
    # So that the browser calls nobody else.
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as driver:
        page = Page(driver)
        yield page
        assert page.script_errors() == []


def get(url, pass_=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {pass_}"} if pass_ else {})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE_S) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()


def figures(text):
    families = text_string_to_metric_families(text)
    return {(it.name, *it.labels.values())[:2]: it.value for family in families for it in family.samples}


def job(name, folder, command, **more):
    return {"name": name, "input": [f"{folder}/in"], "output": f"{folder}/out", "map": {"command": command}, **more}


def test_the_page_is_locked_without_a_good_pass(cluster, page):
    page.open(cluster.json("status")["dashboard"])
    page.shows("#gate", "needs a pass")
    assert page.text("main") == ""
    link = cluster.json("dashboard")["link"]
    page.open(link[:-9])
    page.shows("#gate", "not from this cluster")
    page.open(cluster.json("dashboard", "--for", "1ms")["link"])
    page.shows("#gate", "expired")

    page.open(link)
    page.shows("header", "viewing as admin")
    assert "#" not in page.driver.current_url
    page.driver.refresh()
    page.shows("#view", "coordinator")


def test_it_follows_a_job_through_a_failover_and_a_lost_datanode(own_cluster, page, tmp_path):
    client = pactfs.connect(own_cluster.file, timeout=PATIENCE_S)
    client.put("/night/in", b"a\n" * 100_000)
    page.open(own_cluster.json("dashboard")["link"])
    page.shows("#health", "healthy")
    status = own_cluster.json("status")
    page.shows("#view", f"{status['coordinator']} coordinator")
    page.shows("#view", f"{status['arbiter']} arbiter")
    page.shows("#space", "live 195 KiB")

    def commits_are_drawn():
        client.mkdir("/busy"), client.remove("/busy")
        return page.has_painted("#latency", "green") and not page.text("#rate .legend").startswith("0committed")

    eventually(commits_are_drawn)
    txn = client.transaction()
    txn.put("/held", b"open all along")
    page.shows("#transactions", txn.id)

    go = tmp_path / "go"
    command = f"[ $PACTFS_TASK$PACTFS_ATTEMPT != 00 ] && until [ $PACTFS_TASK != 3 -o -e {go} ]; do sleep 0.1; done"
    client.jobs.submit(job("counting", "/night", command, duplicates=False))
    page.shows("#jobs", "counting admin running 3 / 4")
    page.shows("#timeline", "3committed 1running 1failed")
    assert all(page.has_painted("#timeline", tone) for tone in ["green", "blue", "red"])

    coordinator = own_cluster.json("status")["coordinator"]
    own_cluster.kill(coordinator)
    page.shows("#events", f"took over from {coordinator}")
    page.shows("#view", f"{coordinator} out of the view")
    assert page.has_painted("#rate", "violet") and page.has_painted("#latency", "violet")
    own_cluster.kill("dn1")
    page.shows("#datanodes", "dn1 dead")
    page.shows("#health", "degraded")

    go.touch()
    page.shows("#jobs", "counting admin published 4 / 4")
    txn.commit()
    client.close()


def test_a_viewer_sees_no_secrets_of_others_and_runs_none_of_their_markup(own_cluster, page):
    """The page lists only the five oldest transactions, and other tests leave theirs on the shared cluster."""
    cluster, client, home = own_cluster, pactfs.connect(own_cluster.file, timeout=PATIENCE_S), "/night"
    name = "<img src=x onerror=alert('é')>"
    client.put(f"{home}/in", b"a\n")
    with pytest.raises(pactfs.JobFailed):
        client.jobs.run(job(name, home, "echo '<b>secret</b>' >&2; false", max_attempts=1))
    with client.transaction() as txn:
        txn.listdir("/")
        page.open(cluster.json("dashboard")["link"])
        page.choose_job(name)
        page.shows("#attempt", "<b>secret</b>")
        page.shows("#transactions", txn.id)

        bob = cluster.json("dashboard", file=cluster.add_user("bob"))
        page.open(bob["link"])
        page.choose_job(name)
        page.shows("#attempt", "only admin or an administrator")
        code, overview = get(bob["link"].split("#")[0] + "api/overview", bob["pass"])
        assert code == 200 and "secret" not in overview and txn.id not in overview
    client.close()


def test_it_explains_a_night_in_which_a_task_keeps_losing_and_remembers_it_after_a_takeover(own_cluster, page, tmp_path):
    client = pactfs.connect(own_cluster.file, timeout=PATIENCE_S)
    client.put("/night/in", b"a\n")
    client.mkdir("/uploads")
    go = tmp_path / "go"
    command = f"pactfs ls /uploads; until [ -e {go} ]; do sleep 0.1; done"
    client.jobs.submit(job("globbing", "/night", command, duplicates=False))
    page.open(own_cluster.json("dashboard")["link"])
    uploads = itertools.count()

    def upload_until_it_is_noticed():
        client.put(f"/uploads/{next(uploads)}", b"")
        return "keeps losing conflicts" in page.text("#health")

    eventually(upload_until_it_is_noticed)
    page.shows("#advice", "on /uploads: it listed that folder, and then admin changed")
    bob = own_cluster.json("dashboard", file=own_cluster.add_user("bob"))
    for api in ["overview", "night"]:
        code, answer = get(f"{bob['link'].split('#')[0]}api/{api}", bob["pass"])
        assert code == 200 and "globbing" in answer and "/uploads" not in answer
    eventually(lambda: page.has_painted("#slots", "blue") and page.has_painted("#job-timeline", "blue"))

    go.touch()
    page.shows("#health", "healthy")
    status = own_cluster.json("status")
    own_cluster.kill(status["scheduler"])
    eventually(lambda: own_cluster.json("status")["scheduler"] not in [None, status["scheduler"]])
    page.open(own_cluster.json("dashboard")["link"])
    page.shows("#job-timeline", "1succeeded")
    page.shows("#users", "admin 1")
    assert page.text("#waste").startswith("conflicts") and page.has_painted("#slots", "blue")
    client.close()


def test_a_tunnel_lends_nobody_its_rights_and_outlives_a_scheduler(own_cluster, page):
    with own_cluster.start("dashboard", "--port", "0", stdout=subprocess.PIPE) as tunnel:
        try:
            link = tunnel.stdout.readline().strip()
            assert [get(link.split("#")[0] + path)[0] for path in ["api/overview", "metrics"]] == [401, 401]
            own_cluster.kill("sched1")
            page.open(link)
            page.shows("#scheduler", "scheduled by sched2")
            own_cluster.kill("sched2")
            page.shows("#health", "does not answer")
        finally:
            tunnel.terminate()


def test_every_node_serves_metrics_to_a_certificate_or_a_pass(cluster, client, home, tmp_path):
    client.put(f"{home}/a", b"a")
    prometheus = cluster.add_user("prometheus")
    authority, certificate, key = cluster.json("user", "pem", "--dir", tmp_path, file=prometheus)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations(authority)
    tls.load_cert_chain(certificate, key)
    pass_, totals = cluster.json("dashboard", file=prometheus)["pass"], {}
    for node in cluster.nodes():
        host, port = node["addr"].split(":")
        with contextlib.closing(http.client.HTTPConnection(host)) as connection:
            connection.sock = tls.wrap_socket(socket.create_connection((host, port)), server_hostname="node.pactfs.invalid")
            connection.request("GET", "/metrics")
            found = figures(connection.getresponse().read().decode())
        assert found["pactfs_node_info", node["name"]] == 1 and found["process_resident_memory_bytes",] > 0
        for name, value in found.items():
            totals[name] = totals.get(name, 0) + value
        assert [get(f"http://{node['addr']}/metrics", it)[0] for it in [pass_, None]] == [200, 401]
    assert totals["pactfs_commits_total",] == totals["pactfs_commit_seconds_bucket", "+Inf"] > 0
    assert totals["pactfs_datanode_received_bytes_total",] > 0 and totals["pactfs_arbiter_namenodes_heard",] > 0
    assert (totals["pactfs_worker_slots",], totals["pactfs_scheduler_active",]) == (4, 1)


def test_every_node_can_log_json(tmp_path, monkeypatch):
    monkeypatch.setenv("PACTFS_LOG_FORMAT", "json")
    with Cluster(tmp_path / "cluster") as cluster:
        for node in cluster.nodes():
            with open(node["log"]) as log:
                lines = [json.loads(line) for line in log if line.endswith("\n")]
            assert any(line["fields"].get("name") == node["name"] for line in lines)
