"""A Prometheus server for tests."""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request

import yaml

from support.cluster import REPOSITORY
from support.ports import PortBlock

ALERT_RULES_PATH = REPOSITORY / "packaging/alerts.yml"


@contextlib.contextmanager
def run_prometheus(targets, directory):
    """Yields a function that runs a query. The alert rules are the example's, without their delays."""
    (directory / "alerts.yml").write_text(re.sub(r"(?m)^ +for: .*\n", "", ALERT_RULES_PATH.read_text()))
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [{"job_name": "tusker", "static_configs": [{"targets": targets}]}],
    }
    (directory / "prometheus.yml").write_text(yaml.dump(config))
    ports = PortBlock()
    address = f"127.0.0.1:{ports.first_port}"

    def run_query(expression):
        url = f"http://{address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            result = json.load(urllib.request.urlopen(url))["data"]["result"]
            return [{**series["metric"], "value": float(series["value"][1])} for series in result]
        except urllib.error.URLError:
            return []

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=directory) as server:
        try:
            yield run_query
        finally:
            server.kill()
            ports.release()
