"""A client replaces connections that the network has silently dropped."""

import subprocess

import pytest

from harness import CLIENTS, NamespaceNetwork
from test_packages import run_python


@pytest.mark.skipif(not NamespaceNetwork.is_permitted(), reason="requires user namespaces")
def test_get_succeeds_after_a_firewall_has_forgotten_the_connections(install_root, start_cluster):
    network = NamespaceNetwork()
    cluster = start_cluster(network=network)
    wrapper = network.get_wrapper(CLIENTS)
    if subprocess.run([*wrapper, *"ip rule add ipproto tcp sport 1 blackhole".split()]).returncode:
        pytest.skip("the kernel has no routing rules for ports")
    result = run_python(install_root, """
        import subprocess, sys, time, psutil, rpstore
        client = rpstore.Client(sys.argv[1])
        for _ in range(50):
            client.put("key", "value")
            client.get("key")
        time.sleep(1)
        for connection in psutil.Process().connections("tcp"):
            subprocess.run(f"ip rule add ipproto tcp sport {connection.laddr.port} blackhole",
                           shell=True, check=True)
        try:
            print(client.get("key"))
        except rpstore.Error as error:
            print(error)
        """, cluster.seeds, wrapper=wrapper)
    assert result.returncode == 0, result.stderr
    assert result.stdout == "b'value'\n"
