"""`ridgecast safety` on real processes."""

from typing import Any

from mesh import Node, Site
from programs import wait_until


def run_safety(node: Node, *arguments: object, expected_status: int = 0) -> Any:
    key = node.site.key_directory / "site.key"
    return node.run_json("safety", *arguments, "--key", key, expected_status=expected_status)


def list_texts(node: Node) -> set[str]:
    return {item["text"] for item in node.run_json("safety", "list")["announcements"]}


def test_announcements_spread_survive_a_power_loss_and_are_cleared(site: Site) -> None:
    poles = [site.add_pole(position=[100 * index, 0]) for index in range(3)]
    site.link_nodes(*poles)
    site.start()
    text = '<b>"Orage"</b> ⚡\nSecond line'
    first = run_safety(poles[0], "announce", text)
    run_safety(poles[0], "announce", "--pole", "POLE-[12]", "by label")
    run_safety(poles[0], "announce", "by circle", "--center", 210, -10, "--radius", 20)
    wait_until(lambda: len(list_texts(poles[2])) == 3, "the announcements at the last pole")
    listing = poles[2].run_command("safety", "list").stdout
    assert "the poles within 20 m of 210, -10" in listing and "the whole site" in listing

    for pole in poles:
        pole.kill()
    site.start()
    run_safety(poles[1], "clear", first["id"])
    wait_until(lambda: list_texts(poles[2]) == {"by label", "by circle"}, "the clearance")
    assert len(run_safety(poles[2], "clear", "--all")["cleared"]) == 2
    wait_until(lambda: not list_texts(poles[0]), "both clearances")


def test_bad_announcements_are_refused_with_their_cause(site: Site) -> None:
    pole = site.add_pole(position=[0, 0])
    site.start()

    def get_error(*arguments: object, status: int = 2) -> Any:
        return run_safety(pole, *arguments, expected_status=status)["error"]["message"]

    assert "the text is empty" in get_error("announce", "")
    assert "501 bytes; the limit is 500" in get_error("announce", "a" * 501)
    assert "needs --around or --center" in get_error("announce", "a", "--radius", 5)
    assert "no position of a pole 'x'" in get_error("announce", "a", "--around", "x", "--radius", 5)
    assert "has ID '1'" in get_error("clear", 1)
    assert not list_texts(pole)
    assert "no reachable pole is in the area" in get_error("announce", "a", "--pole", "x", status=1)
