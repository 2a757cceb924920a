"""The dashboard in a real browser."""

import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from harness import wait_until


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for argument in ["--headless", "--disable-gpu", "--disable-background-networking",
                     "--disable-component-update", "--disable-sync", "--no-first-run",
                     "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"]:
        options.add_argument(argument)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def wait_for_text(browser, element_id, expected_text):
    wait_until(lambda: expected_text in browser.find_element(By.ID, element_id).text,
               f"#{element_id} shows {expected_text!r}")


def test_dashboard_shows_records_as_text_and_reports_failures(start_cluster, browser):
    cluster = start_cluster(http=True)
    markup = "<img src=x><b>bold</b>"
    cluster.run_command("put", "R17/2027-01-08T06:00:00.000000Z/1", markup)
    browser.get(f"http://{cluster.nodes[0].http_address}/")
    wait_for_text(browser, "health", "Healthy")
    wait_for_text(browser, "nodes", cluster.nodes[2].address)
    wait_for_text(browser, "heat-map-detail", "Buckets: 1")
    wait_for_text(browser, "latency", "WAL sync")

    browser.find_element(By.NAME, "route").send_keys("R17\n")
    wait_for_text(browser, "records", markup)
    assert not browser.find_elements(By.CSS_SELECTOR, "#records img, #records b")
    assert not browser.get_log("browser")

    for node in cluster.nodes[1:]:
        node.kill()
    wait_for_text(browser, "health", "nodes down: 2")
    wait_for_text(browser, "unavailable", "[start, end)")
    browser.find_element(By.TAG_NAME, "button").click()
    wait_for_text(browser, "query-status", "unavailable")
    assert browser.find_element(By.ID, "records").text == ""
