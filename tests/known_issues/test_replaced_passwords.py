"""Open bugs of the control plane."""

import time
import tomllib

import pytest
from control_plane_support import create_with_row
from fault_support import FaultShim, Proxy
from test_operator_guarantees import try_connect


@pytest.mark.xfail(
    strict=True, reason="a gateway that reaches no controller and no agent accepts a replaced password"
)
def test_a_gateway_without_controller_and_agent_refuses_a_replaced_password(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "shop")
    config_path = cluster.data_directory / "nodes/gateway-1/config.toml"
    [address] = tomllib.loads(config_path.read_text())["controller"]
    shim = FaultShim(tmp_path)
    with Proxy(address) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "gateway-1")
        with try_connect(old_url):
            proxy.is_open.clear()
            cluster.signal_node("agent-1")
            cluster.run("db", "password", "shop")
            time.sleep(1)
            assert try_connect(old_url) is None
