"""The dashboard in a real browser."""

import base64
import csv
import json
import os
import shutil
import random
import re
import subprocess
from contextlib import contextmanager
from datetime import datetime, timedelta
from urllib.parse import parse_qs, urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from gateway import run_gateway
from harness import run_rpstore, wait_until
from record_files import import_records, make_records


@contextmanager
def run_browser(home_directory, preferences=()):
    options = webdriver.ChromeOptions()
    for argument in ["--headless", "--disable-gpu", "--disable-background-networking",
                     "--disable-component-update", "--disable-sync", "--no-first-run",
                     "--window-size=1280,900",
                     "--host-resolver-rules=MAP scans.example 127.0.0.1, MAP * ~NOTFOUND, "
                     "EXCLUDE 127.*"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option("prefs", dict(preferences))
    service = Service(shutil.which("chromedriver"), env={**os.environ, "HOME": str(home_directory)})
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


@pytest.fixture
def browser(tmp_path):
    with run_browser(tmp_path) as driver:
        yield driver


def get_text(browser, element_id):
    return browser.execute_script("return document.getElementById(arguments[0]).innerText",
                                  element_id)


def wait_for_text(browser, element_id, expected_text, timeout_seconds=60):
    try:
        wait_until(lambda: expected_text in get_text(browser, element_id),
                   f"#{element_id} shows {expected_text!r}", timeout_seconds)
    except TimeoutError as error:
        raise TimeoutError(f"{error}; it shows {get_text(browser, element_id)!r}") from None


def submit_query(browser, **fields):
    for name, text in fields.items():
        browser.find_element(By.NAME, name).clear()
        browser.find_element(By.NAME, name).send_keys(text)
    browser.find_element(By.CSS_SELECTOR, "#query button").click()


def has_hatched_bar(browser):
    return browser.execute_script("""
        const canvas = document.getElementById("heat-map");
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, 1);
        return new Uint32Array(data.buffer).includes(0xff30231b);""")


def test_dashboard_shows_records_as_text_and_reports_failures(start_cluster, browser):
    cluster = start_cluster(http=True)
    markup = "<img src=x><b>bold</b>"
    cluster.run_command("put", "R17/2027-01-08T06:00:00.000000Z/1", markup)
    cluster.run_command("put", "R17/2027-01-08T06:00:00.000000Z/2", json.dumps({markup: markup}))
    browser.get(f"http://{cluster.nodes[0].http_address}/")
    wait_for_text(browser, "health", "Healthy")
    wait_for_text(browser, "nodes", cluster.nodes[2].address)
    wait_for_text(browser, "summary", "Cluster version\n0.8")
    wait_for_text(browser, "heat-map-detail", "Buckets: 1")
    wait_for_text(browser, "latency", "WAL sync")
    assert not has_hatched_bar(browser)

    submit_query(browser, route="R17 ")
    wait_for_text(browser, "records", markup)
    assert not browser.find_elements(By.CSS_SELECTOR, "#records img, #records b")
    assert not browser.get_log("browser")

    def is_written_route_listed():
        import_records(cluster, make_records(f"R9/{datetime.now():%FT%T.%f}Z/", 200))
        return "R9" in get_text(browser, "busiest-routes")

    wait_until(is_written_route_listed, "R9 is among the busiest routes")
    wait_for_text(browser, "busiest-ranges", cluster.nodes[2].address)

    for node in cluster.nodes[1:]:
        node.kill()
    wait_for_text(browser, "problems", "2 nodes are down")
    wait_for_text(browser, "health", "1 key range is unavailable")
    wait_for_text(browser, "unavailable", "[start, end)")
    wait_for_text(browser, "nodes", "down\tunknown")
    wait_for_text(browser, "heat-map-detail", "Unavailable ranges: 1")
    assert has_hatched_bar(browser)
    submit_query(browser)
    wait_for_text(browser, "query-status", "cannot be reached")
    assert get_text(browser, "records") == ""


def test_hung_nodes_are_reported_promptly(start_cluster, browser):
    serving_node, *others = start_cluster(http=True).nodes
    browser.get(f"http://{serving_node.http_address}/")
    wait_for_text(browser, "health", "Healthy")
    serving_node.pause()
    wait_for_text(browser, "health", "Unknown", timeout_seconds=15)
    assert int(get_text(browser, "age").split()[2]) >= 5
    serving_node.resume()
    wait_for_text(browser, "health", "Healthy")
    for node, expected_text in zip(others, ["1 node is down", "2 nodes are down"]):
        node.pause()
        wait_for_text(browser, "problems", expected_text, timeout_seconds=15)


def test_dispatcher_scrolls_shares_and_downloads_a_large_result(start_cluster, browser, tmp_path):
    cluster = start_cluster(http=True)
    import_records(cluster, [
        {"key": f"R17/{datetime(2027, 1, 8) + timedelta(seconds=index):%FT%T.%f}Z/P{index}",
         "value": json.dumps({"depot": "Köln", "note": "=1+1"})} for index in range(50_060)])
    browser.get(f"http://{cluster.nodes[0].http_address}/")
    wait_for_text(browser, "health", "Healthy")
    Select(browser.find_element(By.NAME, "time_zone")).select_by_value("Asia/Tokyo")
    submit_query(browser, route="R17", since="08/01/2027")
    wait_for_text(browser, "query-status", "has an ambiguous date; write it as YYYY-MM-DD.")
    submit_query(browser, since="2027-01-08 09:01", limit="10")
    wait_for_text(browser, "query-status", "The first 10 of 50,000 records")
    submit_query(browser, limit="")

    query_string = browser.current_url.partition("?")[2]
    browser.get(f"http://{cluster.nodes[1].http_address}/?{query_string}")
    wait_for_text(browser, "query-status", "50,000 records of route R17 from 2027-01-08 09:01:00")
    assert get_text(browser, "records").split()[:12] == [
        "route", "time", "(Asia/Tokyo)", "id", "depot", "note",
        "R17", "2027-01-08", "09:01:00", "P60", "Köln", "=1+1"]
    browser.execute_script("document.getElementById('record-viewport').scrollTop = 1e9")
    wait_for_text(browser, "records", "P50059")
    assert len(browser.find_elements(By.CSS_SELECTOR, "#records tr")) < 100

    browser.find_element(By.ID, "download").click()
    path = tmp_path / "Downloads/R17.csv"
    wait_until(lambda: path.exists() and path.stat().st_size, "the download is complete")
    rows = list(csv.reader(path.read_text(encoding="utf-8-sig").splitlines()))
    assert len(rows) == 50_001
    assert rows[:2] == [["route", "time", "id", "depot", "note"],
                        ["R17", "2027-01-08T09:01:00.000000+09:00", "P60", "Köln", "'=1+1"]]


def list_cells(browser, column_index, property_name="innerText"):
    return browser.execute_script(
        "return [...document.querySelectorAll(`#records td:nth-child(${arguments[0] + 1})`)]"
        ".map((cell) => cell[arguments[1]])", column_index, property_name)


def open_query(browser, cluster, query_string, expected_status):
    browser.get(f"http://{cluster.nodes[0].http_address}/?{query_string}")
    wait_for_text(browser, "query-status", expected_status)


def test_download_has_the_rows_shown_in_the_export_format(shared_cluster, browser, tmp_path):
    generator = random.Random(1)
    import_records(shared_cluster, [
        {"key": f"saved/{index:04}",
         "value": "".join(generator.choices("'=+-@1.a ;,\"\t\r\n\ufeff", k=index % 7))}
        for index in range(5000)])
    expected = subprocess.check_output(shared_cluster.make_client_command(
        ["scan", "--prefix", "saved/", "--format", "csv", "--columns", "all"]))
    open_query(browser, shared_cluster, "prefix=saved/", "5,000 records")
    shared_cluster.run_command("put", "saved/later", "value")
    browser.find_element(By.ID, "download").click()
    path = tmp_path / "Downloads/records.csv"
    wait_until(lambda: path.exists() and path.stat().st_size, "the download is complete")
    assert path.read_bytes() == "\ufeff".encode() + expected


def test_download_keeps_bytes_that_are_not_utf8(shared_cluster, browser, tmp_path):
    values = [b"\xff", b"\\xff", b"=\xfe;@", b"\xef\xbb\xbf\x80", b'\xc3\xa9"\xe9\n'] * 2000
    import_records(shared_cluster, [
        {"key": f"bytes/{index:05}", "value_base64": base64.b64encode(value).decode()}
        for index, value in enumerate(values)])
    expected = subprocess.check_output(shared_cluster.make_client_command(
        ["scan", "--prefix", "bytes/", "--format", "csv", "--columns", "all"]))
    open_query(browser, shared_cluster, "prefix=bytes/", "10,000 records")
    browser.find_element(By.ID, "download").click()
    path = tmp_path / "Downloads/records.csv"
    wait_until(lambda: path.exists() and path.stat().st_size, "the download is complete")
    assert path.read_bytes() == "\ufeff".encode() + expected


def test_download_does_not_depend_on_the_cluster(start_cluster, browser, tmp_path):
    cluster = start_cluster(http=True)
    cluster.run_command("put", "key", "value")
    open_query(browser, cluster, "prefix=key", "1 record")
    cluster.nodes[0].kill()
    browser.find_element(By.ID, "download").click()
    wait_until((tmp_path / "Downloads/records.csv").exists, "the download has begun")
    assert get_text(browser, "query-status") == "1 record."


def test_cells_show_their_whole_text_or_open_in_full(shared_cluster, browser):
    values = ["配達完了配達完了", "تم تسليم الطرد بنجاح", "Ծանրոցը առաքվել է ՄՄՄՄ", "﷽﷽﷽", "a  b\nc"]
    long_text = "<b>荷物</b>\n" * 1000
    import_records(shared_cluster, [
        {"key": f"wide/{index}", "value": json.dumps({"a": text, "b": long_text})}
        for index, text in enumerate(values)])
    open_query(browser, shared_cluster, "prefix=wide/", "5 records")
    assert list_cells(browser, 1) == [*values[:-1], "a  b\u240ac"]
    assert list_cells(browser, 1, "scrollWidth") == list_cells(browser, 1, "clientWidth")
    cut_cells = browser.find_elements(By.CSS_SELECTOR, "#records .cut")
    assert len(cut_cells) == len(values) + 1
    cut_cells[0].click()
    assert get_text(browser, "cell-text") == long_text
    assert not browser.find_elements(By.CSS_SELECTOR, "#cell b")
    browser.find_element(By.CSS_SELECTOR, "#cell button").click()
    cut_cells[-2].send_keys(Keys.ENTER)
    assert browser.find_element(By.ID, "cell-text").text == values[-1]


def test_repeated_hour_keeps_its_offsets(shared_cluster, browser):
    for hour in "00", "01":
        shared_cluster.run_command("put", f"night/2026-10-25T{hour}:30:00.000000Z/P1", "value")
    open_query(browser, shared_cluster, "route=night&time_zone=Europe/Oslo", "2 records")
    assert list_cells(browser, 1) == ["2026-10-25 02:30:00+02:00", "2026-10-25 02:30:00+01:00"]


def test_link_keeps_its_day(shared_cluster, browser):
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    submit_query(browser, route="link", since="06:00", until="09:00")
    wait_for_text(browser, "query-status", "0 records")
    date = get_text(browser, "query-status").partition(" from ")[2][:10]
    parameters = parse_qs(urlsplit(browser.current_url).query)
    assert parameters["since"] + parameters["until"] == [
        f"{date}T06:00:00+00:00", f"{date}T09:00:00+00:00"]


def test_link_keeps_a_year_below_1000(shared_cluster, browser):
    shared_cluster.run_command("put", "early/0900-01-01T00:00:00.000000Z/P1", "value")
    open_query(browser, shared_cluster, "time_zone=Europe/Oslo", "Enter a route")
    submit_query(browser, route="early", since="0900-01-01T00:00:00Z", until="0900-01-01T00:00:01Z")
    wait_for_text(browser, "query-status", "1 record")
    browser.refresh()
    wait_for_text(browser, "query-status", "1 record")


def test_newest_first_orders_several_routes_by_time(shared_cluster, browser):
    for route, second in ("new1", "01.000002"), ("new2", "00.900000"), ("new3", "01.000001"):
        shared_cluster.run_command("put", f"{route}/2027-01-08T06:00:{second}Z/P1", "value")
    open_query(browser, shared_cluster, "prefix=new&reverse=true", "3 records")
    assert list_cells(browser, 0) == ["new1", "new3", "new2"]
    open_query(browser, shared_cluster, "prefix=new&reverse=true&limit=1", "needs a route")


def test_key_without_a_time_is_neither_newest_nor_counted(shared_cluster, browser):
    time = "2027-01-08T06:00:00.000000Z"
    for name in "1042", f"{time}/P1", f"{time}/P2", "description":
        shared_cluster.run_command("put", f"mixed/{name}", "value")
    for query, status in [("reverse=true", "4 records"),
                          ("reverse=true&limit=1", "The last 1 of 2 records")]:
        open_query(browser, shared_cluster, f"route=mixed&{query}", status)
        assert list_cells(browser, 2)[0] == "P2"
    open_query(browser, shared_cluster, "route=mixed&until=2028-01-01&limit=1",
               "The first 1 of 2 records")


def test_latency_table_survives_a_restart(start_cluster, browser):
    cluster = start_cluster(http=True)
    for index in range(50):
        cluster.run_command("put", "key", index)
    browser.get(f"http://{cluster.nodes[0].http_address}/")
    wait_for_text(browser, "latency", "WAL sync")
    cluster.nodes[0].kill()
    wait_for_text(browser, "latency", "unknown")
    cluster.nodes[0].start()
    wait_until(lambda: "unknown" not in get_text(browser, "latency"), "the table has counts")
    assert "-" not in get_text(browser, "latency")


def test_new_search_cancels_the_previous_one(shared_cluster, browser):
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    browser.execute_script("""
        window.searchSignals = [];
        window.fetch = (url, { signal }) => {
          if (url.startsWith("v1/records")) searchSignals.push(signal);
          return new Promise(() => {});
        };""")
    for route in "R1", "R2":
        submit_query(browser, route=route)
    assert browser.execute_script(
        "return searchSignals.map((signal) => signal.aborted)") == [True, False]


def test_dashboard_works_with_a_reader_certificate(start_cluster, tmp_path):
    run_rpstore("cert", "create-ca", "--ca-dir", tmp_path / "ca")
    for role in "node", "admin", "reader":
        run_rpstore("cert", "issue", "--ca-dir", tmp_path / "ca", "--role", role,
                    "--out", tmp_path / role)
    cluster = start_cluster(http=True, server_options=["--tls-dir", tmp_path / "node"],
                            client_options=["--tls-dir", tmp_path / "admin"])
    cluster.run_command("put", "R17/2027-01-08T06:00:00.000000Z/P1", "loaded")
    subprocess.run(["bash", "-ec", """
        mkdir -p .pki/nssdb
        certutil -d sql:.pki/nssdb -N --empty-password
        certutil -d sql:.pki/nssdb -A -n rpstore -t C,, -i ca/ca.crt
        openssl pkcs12 -export -in reader/tls.crt -inkey reader/tls.key -out id.p12 -passout pass:
        pk12util -d sql:.pki/nssdb -i id.p12 -W ''"""], cwd=tmp_path, check=True)
    origin = f"https://{cluster.nodes[0].http_address}"
    selection = {f"{origin},*": {"setting": {"filters": [{}]}}}
    with run_browser(tmp_path, {
            "profile.content_settings.exceptions.auto_select_certificate": selection}) as browser:
        browser.set_page_load_timeout(60)
        browser.get(f"{origin}/?route=R17")
        wait_for_text(browser, "health", "Healthy")
        wait_for_text(browser, "records", "loaded")
        wait_for_text(browser, "heat-map-detail", "Buckets: 1")


def test_lost_range_comes_first_among_200_nodes(start_cluster, browser):
    cluster = start_cluster(200, http=True, server_options=["--buffer-memory", "32MiB"])
    cluster.run_command("put", "key", "value")
    replicas = cluster.find_replicas("key")
    serving_node = next(node for node in cluster.nodes if node not in replicas)
    browser.get(f"http://{serving_node.http_address}/")
    wait_for_text(browser, "summary", "200 / 200")
    for node in replicas:
        node.kill()
    wait_for_text(browser, "summary", "197 / 200")
    assert "Healthy" not in get_text(browser, "health")
    wait_for_text(browser, "health", "1 key range is unavailable")
    assert browser.find_element(By.ID, "unavailable").location["y"] < 400
    first_rows = get_text(browser, "nodes").splitlines()[1:4]
    assert {row.split()[0] for row in first_rows} == {node.address for node in replicas}
    wait_until(lambda: has_hatched_bar(browser), "the range without a listed bucket is marked")


def make_scan(route, second, **members):
    time = datetime(2027, 1, 8, 6) + timedelta(seconds=second)
    return {"key": f"{route}/{time:%FT%T.%f}Z/P{second}", "value": json.dumps(members)}


def list_properties(browser, selector, property_name="textContent"):
    return browser.execute_script(
        "return [...document.querySelectorAll(arguments[0])].map((item) => item[arguments[1]])",
        selector, property_name)


def select_text(browser, selector):
    browser.execute_script(
        "getSelection().selectAllChildren(document.querySelector(arguments[0]))", selector)


def get_selected_text(browser):
    return browser.execute_script("return getSelection().toString().trim()")


def test_filters_columns_and_chart_survive_a_reload(shared_cluster, browser, tmp_path):
    import_records(shared_cluster, [
        make_scan("chart", 60 * minute, event=["loaded", "damaged", "lost"][minute % 3],
                  grams=minute, **{"a,<i>": "x"}) for minute in range(180)])
    open_query(browser, shared_cluster, "time_zone=Asia/Kolkata", "Enter a route")
    submit_query(browser, route="chart", where="event")
    wait_for_text(browser, "query-status", "is not a column, one of")
    submit_query(browser, where="event=damaged,lost")
    browser.find_elements(By.NAME, "where")[1].send_keys("grams>=30")
    submit_query(browser, limit="3")
    wait_for_text(browser, "query-status", "The first 3 of 100 matching records")
    assert re.fullmatch(r"Read at [\d-]{10} [\d:]{8} \(Asia/Kolkata\)\.",
                        get_text(browser, "read-time"))
    wait_for_text(browser, "chart-detail", "Total: 100. Each bar is 5m")
    Select(browser.find_element(By.NAME, "interval")).select_by_value("1h")
    for name in "route", "time", "event", "a,<i>":
        browser.find_element(By.CSS_SELECTOR, f'#column-choices [value="{name}"]').click()
    for _ in range(2):
        wait_for_text(browser, "chart-detail", "Each bar is 1h")
        assert list_properties(browser, "#chart-bars > div", "title") == [
            "2027-01-08 12:00:00: 40", "2027-01-08 13:00:00: 40", "2027-01-08 14:00:00: 20"]
        assert get_text(browser, "records").split() == [
            "id", "grams", "P1860", "31", "P1920", "32", "P2040", "34"]
        browser.refresh()
    wait_for_text(browser, "records", "P1860")
    browser.find_element(By.ID, "download").click()
    path = tmp_path / "Downloads/chart.csv"
    wait_until(lambda: path.exists() and path.stat().st_size, "the download is complete")
    assert path.read_text(encoding="utf-8-sig") == "id,grams\nP1860,31\nP1920,32\nP2040,34\n"
    browser.find_element(By.ID, "all-columns").click()
    wait_for_text(browser, "records", "damaged")
    browser.find_element(By.CSS_SELECTOR, '#column-choices [value="id"]').click()
    browser.refresh()
    wait_for_text(browser, "records", "a,<i>")
    assert list_cells(browser, 4) == ["x"] * 3
    assert not browser.find_elements(By.CSS_SELECTOR, "main i")


def test_live_view_follows_late_changed_and_erased_records(start_cluster, browser):
    cluster = start_cluster(http=True)
    route = "Köln"
    import_records(cluster, [make_scan(route, second, event="damaged") for second in (10, 20, 30)])
    open_query(browser, cluster, f"route={route}&since=2027-01-08&time_zone=Europe/Oslo&live=true"
               "&where=event!=loaded", "3 matching records")
    select_text(browser, "#records tbody tr:nth-child(3) td:nth-child(3)")

    def put_scan(second, **members):
        cluster.run_command("put", *make_scan(route, second, **members).values())

    def wait_for_ids(*expected_ids):
        wait_until(lambda: list_cells(browser, 2) == list(expected_ids), f"{expected_ids} is shown")

    put_scan(5, event="lost", note="<b>late</b>")
    put_scan(40, event="lost")
    put_scan(50, event="loaded")
    cluster.run_command("put", f"{route}/2027-01-08x", "no time")
    wait_for_ids("P40", "P30", "P20", "P10", "P5")
    assert list_cells(browser, 4) == ["", "", "", "", "<b>late</b>"]
    put_scan(30, event="loaded")
    cluster.run_command("erase", make_scan(route, 10)["key"])
    wait_for_ids("P40", "P20", "P5")
    assert get_selected_text(browser) == "P20"
    wait_for_text(browser, "chart-detail", "Total: 3.")

    cluster.nodes[0].kill()
    wait_for_text(browser, "read-time", "Not current")
    cluster.run_command("erase-range", "--route", route, "--since", "2027-01-08T06:00:15Z", "--yes")
    put_scan(25, event="lost")
    cluster.nodes[0].start()
    wait_for_ids("P25", "P5")
    wait_for_text(browser, "read-time", "Live")


def test_live_view_equals_a_scan_after_random_writes(shared_cluster, browser):
    generator = random.Random(1)
    events = {second: "lost" for second in range(0, 6000, 2)}
    import_records(shared_cluster, [make_scan("mirror", second, event="lost") for second in events])
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    browser.execute_script("""
        const { LiveRoute } = await import("./live_route.js");
        window.live = new LiveRoute(
          { route: "mirror", since: "2027-01-08", time_zone: "Asia/Tokyo" },
          ["event=lost"], []);""")
    for _ in range(10):
        assert browser.execute_script("""
            while (!(await live.readPage()).isComplete);
            return live.rows.map((row) => row.cells[2]);""") == [
                f"P{second}" for second, event in sorted(events.items()) if event == "lost"]
        first = generator.randrange(6000)
        end = first + generator.choice([1, 30, 600])
        shared_cluster.run_command("erase-range", "--from", make_scan("mirror", first)["key"],
                                   "--to", make_scan("mirror", end)["key"], "--yes")
        events = {second: event for second, event in events.items() if not first <= second < end}
        writes = {second: generator.choice(["lost", "loaded"])
                  for second in generator.sample(range(6000), generator.choice([1, 4, 200]))}
        lines = [json.dumps(make_scan("mirror", second, event=event))
                 for second, event in writes.items()]
        shared_cluster.run_command("import", "-", "--overwrite", input_text="\n".join(lines))
        events |= writes


def test_live_view_keeps_its_row_limit_and_scroll_position(shared_cluster, browser):
    import_records(shared_cluster,
                   [make_scan("board", second, note="x" * 50) for second in range(100_010)])
    open_query(browser, shared_cluster, "route=board&since=2027-01-08&live=true",
               "Older ones are omitted")
    wait_for_text(browser, "read-time", "Live")
    assert get_text(browser, "query-status").startswith("100,000 records")
    browser.execute_script("document.getElementById('record-viewport').scrollTop = 24_000")
    wait_for_text(browser, "records", "P99009")
    visible_ids = list_cells(browser, 2)
    import_records(shared_cluster, [make_scan("board", 200_000 + index) for index in range(100)])
    wait_until(lambda: list_properties(browser, "#record-viewport", "scrollTop") == [26_400],
               "the table has scrolled by 100 rows")
    assert list_cells(browser, 2) == visible_ids


def test_live_view_shows_nothing_of_an_incomplete_first_window(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("partial", second) for second in range(3)])
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    browser.execute_script("""
        const fetchResponse = window.fetch;
        window.isReachable = false;
        window.fetch = async (url, options) => {
          if (!url.startsWith("v1/changes") || isReachable) return fetchResponse(url, options);
          if (url.includes("cursor=")) {
            return Response.json({ code: "unavailable", message: "no quorum" }, { status: 503 });
          }
          const page = await (await fetchResponse(url, options)).json();
          return Response.json({ ...page, complete: false });
        };""")
    browser.find_element(By.NAME, "live").click()
    submit_query(browser, route="partial", since="2027-01-08")
    wait_for_text(browser, "query-status", "cannot be reached")
    assert get_text(browser, "records") == ""
    assert not browser.find_element(By.ID, "download").is_displayed()
    browser.execute_script("isReachable = true")
    wait_for_text(browser, "query-status", "3 records")


def test_live_view_reads_dropped_rows_again_after_an_erasure(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("dropped", second) for second in range(100_010)])
    open_query(browser, shared_cluster, "route=dropped&since=2027-01-08&live=true",
               "Older ones are omitted")
    shared_cluster.run_command("erase-range", "--route", "dropped", "--yes",
                               "--since", "2027-01-08T06:00:02Z")
    import_records(shared_cluster, [make_scan("dropped", -1)])
    wait_until(lambda: list_cells(browser, 2) == ["P1", "P0", "P-1"], "the oldest rows are shown")
    wait_for_text(browser, "chart-detail", "Total: 3.")
    assert "omitted" not in get_text(browser, "query-status")


def test_live_view_reads_rows_beyond_the_size_of_one_result(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("large", second, note="x" * 100_000)
                                    for second in range(1, 401)])
    open_query(browser, shared_cluster, "route=large&since=2027-01-08&live=true", "400 records")
    import_records(shared_cluster, [make_scan("large", 0), make_scan("large", 401)])
    wait_for_text(browser, "query-status", "402 records")


def test_total_of_a_limited_result_uses_the_time_zone(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("total", 60 * minute) for minute in range(120)])
    open_query(browser, shared_cluster,
               "route=total&time_zone=Europe/Oslo&limit=10&where=time>=2027-01-08 07:30",
               "The first 10 of 90 matching")
    submit_query(browser, where="dpot=Oslo")
    wait_for_text(browser, "query-status", "no column “dpot”")


def test_unticked_column_hides_no_other_member(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("ticked", 0, depot="Oslo", grams=5),
                                    make_scan("unticked", 0, damage="wet")])
    open_query(browser, shared_cluster, "route=ticked", "1 record")
    browser.find_element(By.CSS_SELECTOR, '#column-choices [value="grams"]').click()
    browser.refresh()
    wait_for_text(browser, "records", "Oslo")
    assert list_properties(browser, "#column-choices :not(:checked)[value]", "value") == ["grams"]
    submit_query(browser, route="unticked")
    wait_for_text(browser, "records", "wet")


def test_link_shows_columns_that_all_lacks_or_exceeds(shared_cluster, browser):
    import_records(shared_cluster, [
        make_scan("many", 0, **{f"m{index}": f"cell{index}" for index in range(300)}),
        *(make_scan("heavy", second, depot="Oslo", note="x" * 10**6) for second in range(40))])
    for live in "", "&live=true&since=2027-01-08":
        open_query(browser, shared_cluster, f"route=many&column=m299{live}", "1 record")
        assert list_cells(browser, 0) == ["cell299"]
    open_query(browser, shared_cluster, "route=heavy&column=depot", "40 records")
    assert list_cells(browser, 0) == ["Oslo"] * 40


def test_heat_map_marks_groups_whose_nodes_have_no_lease(shared_cluster, browser):
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    wait_for_text(browser, "heat-map-detail", "Buckets: ")
    browser.execute_script("""
        const fetchResponse = window.fetch;
        window.fetch = async (url, options) => {
          if (!url.startsWith("v1/status")) return fetchResponse(url, options);
          const status = await (await fetchResponse(url, options)).json();
          for (const node of status.nodes) node.lease = "expired";
          return Response.json(status);
        };""")
    wait_until(lambda: has_hatched_bar(browser), "the heat map has a hatched bar")


def test_refresh_keeps_selected_text(shared_cluster, browser):
    open_query(browser, shared_cluster, "time_zone=UTC", "Enter a route")
    wait_for_text(browser, "health", "Healthy")
    select_text(browser, "#nodes tr:nth-child(2) td")
    address = get_selected_text(browser)
    assert address in [node.address for node in shared_cluster.nodes]
    browser.execute_script("""
        const { renderCluster } = await import("./cluster_view.js");
        const status = await (await fetch("v1/status")).json();
        status.nodes.reverse();
        renderCluster(status);""")
    assert get_selected_text(browser) == address


def test_tables_stay_readable_on_a_phone(shared_cluster, browser):
    import_records(shared_cluster, [make_scan("phone", 0, note="word " * 50)])
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 390, "height": 844, "deviceScaleFactor": 1, "mobile": False})
    open_query(browser, shared_cluster, "route=phone", "1 record")
    wait_for_text(browser, "nodes", shared_cluster.nodes[0].address)
    wait_for_text(browser, "chart-detail", "Total: 1.")
    assert list_properties(browser, "html", "scrollWidth")[0] <= 390
    assert max(list_properties(browser, "#nodes tr, #records tr", "offsetHeight")) < 30


def test_gateway_serves_the_dashboard_under_a_name_and_a_prefix(shared_cluster, browser, tmp_path):
    import_records(shared_cluster, [make_scan("public", second) for second in range(100)])
    with run_gateway(tmp_path, shared_cluster.seeds,
                     "--public-urls", "http://scans.example/board") as gateway:
        port = gateway.http_address.partition(":")[2]
        browser.get(f"http://scans.example:{port}/board?route=public")
        wait_for_text(browser, "query-status", "100 records")
        wait_for_text(browser, "health", "Healthy")
        wait_for_text(browser, "latency", "HTTP scan")
        assert "WAL sync" not in get_text(browser, "latency")
        assert not browser.get_log("browser")
