"""Runs `ridgecast fleet` with the site key."""

from typing import Any

from mesh import Node


def run_fleet(node: Node, *arguments: object, expected_status: int = 0) -> Any:
    key = node.site.key_directory / "site.key"
    return node.run_json("fleet", *arguments, "--key", key, expected_status=expected_status)


def send_config(node: Node, text: str, *arguments: object, expected_status: int = 0) -> Any:
    path = node.site.directory / "fleet.toml"
    path.write_text(text)
    return run_fleet(node, "send", "--config", path, *arguments, expected_status=expected_status)


def list_states(result: Any) -> list[tuple[str, int | None]]:
    return [(pole["state"], pole["running_release"]) for pole in result["poles"]]
