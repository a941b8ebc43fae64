import pytest
from msgspec.structs import replace

from ringserve.monitor import tokens
from ringserve.protocol.operator import Problem
from tests.monitor.statuses import fleet

MARKUP = '"><img src=x onerror=alert(1)></script>{{x}}&amp;'


def fits(page):
    return page.evaluate("document.documentElement.scrollWidth <= innerWidth")


def test_the_page_asks_for_a_token_and_keeps_it_out_of_the_address(served, page):
    served.status = fleet(1, 12)
    assert page.goto(served.url).status == 401
    page.fill("#token", "not the token at all…")
    page.click("#sign-in button")
    page.wait_for_selector("#wrong")
    assert page.locator(".stage").count() == 0
    assert page.goto(served.link).status == 200
    page.wait_for_selector(".stage")
    assert served.token not in page.url
    page.reload()
    page.wait_for_selector(".stage")
    (served.folder / tokens.FILE).write_text(tokens.new())
    page.wait_for_selector("#sign-in")
    assert page.locator(".stage").count() == 0


def test_a_small_cluster_is_drawn_in_full_and_follows_the_status(served, page):
    served.status = fleet(2, 12)
    page.goto(served.link)
    page.wait_for_selector("#problems.fine")
    assert page.locator(".ring.open .host").count() == 12
    served.status = fleet(2, 12, reloading=1, trouble=True)
    page.wait_for_selector("#problems.grave")
    assert "no contact with host h11" in page.locator("main > :first-child").inner_text()
    assert page.locator(".ring .name").all_inner_texts() == ["r1", "r0", "r0"]
    assert page.locator(".stage.slow").inner_text().split() == [
        "56\u201363",
        "SLOW",
        "100%",
        "2,048",
        "queued",
    ]
    assert "of 12 stages loaded" in page.locator(".load").last.inner_text()
    page.set_viewport_size({"width": 400, "height": 800})
    assert fits(page)


@pytest.mark.parametrize(("rings", "depth"), [(83, 12), (1, 1000)])
def test_a_thousand_stages_fit_in_three_screens_with_trouble_on_the_first(
    served, page, rings, depth
):
    served.status = fleet(rings, depth, trouble=True)
    page.goto(served.link)
    page.wait_for_selector(".stage")
    assert page.locator(".stage").count() == rings * depth
    assert fits(page) and page.evaluate("document.documentElement.scrollHeight") < 3 * 800
    for trouble in ".stage.slow", ".stage.fault":
        assert page.locator(trouble).first.bounding_box()["y"] < 800


def test_a_ring_can_be_found_by_host_and_unfolded(served, page):
    served.status = fleet(83, 12)
    page.goto(served.link)
    page.click('[data-ring="7 r40"]')
    assert page.locator(".ring.open .name").all_inner_texts() == ["r40"]
    page.fill("#filter", "H301")
    assert page.locator(".ring .name").all_inner_texts() == ["r50"]
    assert "h301" in page.locator(".host.marked").inner_text()


def test_names_stay_text(served, page):
    status = fleet(1, 2)
    served.status = replace(
        status,
        problems=(Problem(MARKUP, MARKUP),),
        loads=(replace(status.loads[0], name=MARKUP, reason=MARKUP),),
        rings=(replace(status.rings[0], ring=MARKUP),),
        stages=tuple(replace(s, ring=MARKUP, host=MARKUP * 9, error=MARKUP) for s in status.stages),
        progress=MARKUP,
    )
    page.goto(served.link)
    assert page.inner_text(".ring .name") == page.inner_text("#problems li") == MARKUP
    assert page.locator("img").count() == 0 and fits(page)


def test_old_figures_are_never_shown_as_current(served, page):
    served.status = fleet(1, 12)
    page.goto(served.link)
    page.wait_for_selector(".stage")
    served.status = None
    page.wait_for_selector("#stale:has-text('No leading loader')")
    served.status = fleet(1, 12)
    page.wait_for_selector("#stale", state="hidden")
    served.stop()
    page.wait_for_selector("#stale:has-text('does not answer')")
    assert page.locator("main.stale").count() == 1
