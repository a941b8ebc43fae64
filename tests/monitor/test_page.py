import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.loader.monitor import tokens
from ringserve.proof.local import wait_for
from ringserve.protocol.operator import Event, LoadProgress, Problem
from ringserve.protocol.traffic import TenantRow
from tests.monitor.statuses import fleet, takeover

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
        "#7",
        "slow",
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
        tenants=(TenantRow(MARKUP + "w" * 400, "flex", 2, 3000, 40, 1.5, 0.7),),
    )
    page.goto(served.link)
    tenant = page.inner_text("#tenants li")
    assert tenant.startswith(MARKUP) and "flex 2 answers · 3,000 tokens in, 40 out" in tenant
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
    assert "loader" not in page.inner_text("#stale"), "it cannot know that the loader is at fault"


@pytest.mark.parametrize(
    ("state", "change"),
    [("down", {"healthy": False}), ("drained", {"drained": True, "running": 0})],
)
def test_a_ring_that_takes_no_request_shows_neither_serving_nor_a_gap(served, page, state, change):
    status = fleet(1, 12)
    served.status = replace(status, rings=(replace(status.rings[0], **change),))
    page.goto(served.link)
    heading = page.inner_text(".ring button")
    assert state in heading and "serving" not in heading and "token gap" not in heading
    assert page.inner_text(".load .chip") == state
    assert f"1 ring {state}" in page.inner_text(".load") and " ms" not in page.inner_text(
        ".figures"
    )


def test_a_takeover_shows_which_host_why_where_to_and_how_far(served, page):
    served.status = takeover()
    page.goto(served.link)
    assert "from h3 to h7 (h3: rows stop there): 1 of 2" in page.inner_text("#under-way")
    assert page.inner_text(".host.sick h4").split() == ["h3", "sick", "→", "h7"]
    assert "standby h7: staged" in page.inner_text(".ring button")
    served.status = fleet(1, 12)
    page.wait_for_selector("#under-way", state="hidden")


@pytest.mark.parametrize("served", [{"api": Mock()}], indirect=True)
def test_a_loader_that_hangs_or_dies_is_named(served, page):
    served.status = asyncio.Event().wait
    page.goto(served.link)
    assert "No leading loader answers" in page.wait_for_selector("#stale").inner_text()
    served.stop()
    page.wait_for_selector(f"#stale:has-text('The loader at {served.address} does not answer')")


def test_a_standby_is_found_by_name_and_a_past_takeover_stays(served, page):
    status = fleet(20, 12)
    rings = (*status.rings[:-1], replace(status.rings[-1], standby=("spare",)))
    move = Event(1e9, "move", 7, "ring r0 from h3 to h900", "loader", "h3: no contact")
    served.status = replace(status, rings=rings, moves=(move,))
    page.goto(served.link)
    assert "ring r0 from h3 to h900 (h3: no contact)" in page.inner_text("#moves li")
    page.fill("#filter", "spare")
    assert page.locator(".ring .name").all_inner_texts() == ["r19"]
    assert page.inner_text(".marked") == "standby spare"


def test_a_swap_counts_the_rings_that_are_out_and_shows_how_far_it_is(served, page):
    status = fleet(20, 12, reloading=20)
    progress = LoadProgress("staging", 65, 119.5, 0.25, 70 * 10**9, 280 * 10**9)
    loads = status.loads[0], replace(status.loads[1], progress=progress)
    served.status = replace(status, loads=loads, rings=status.rings[19:])
    page.goto(served.link)
    assert page.inner_text(".figures div:has-text('Rings serving') dd") == "1 / 20"
    assert page.inner_text(".phase").split(" · ") == [
        *("Staging the weights 25%", "70 GB of 280 GB in whole slices"),
        *("about 2 min 0 s left", "1 min 5 s since the load began"),
    ]
    assert page.get_attribute("[role=progressbar]", "aria-valuenow") == "25"


def test_only_a_ring_that_has_lent_some_of_its_cache_says_so(served, page):
    status = fleet(2, 12)
    served.status = replace(
        status, rings=(replace(status.rings[0], cache_lent=0.48), status.rings[1])
    )
    page.goto(served.link)
    page.wait_for_selector(".stage")
    assert page.locator(".chip:has-text('lent')").all_inner_texts() == ["48% of its cache lent"]


def test_requests_that_gateways_hold_are_waiting(served, page):
    status = fleet(1, 12)
    nodes = (*status.nodes[:-1], replace(status.nodes[-1], held=300))
    served.status = replace(status, rings=(replace(status.rings[0], waiting=4),), nodes=nodes)
    page.goto(served.link)
    assert page.inner_text(".figures div:has-text('Waiting') dd") == "304"


@pytest.mark.parametrize("rings", [1, 20])
def test_long_names_fit_a_phone(served, page, rings):
    long = "gpu-node-frankfurt-row-12-rack-07.inference.internal.example-"
    status = fleet(rings, 12, trouble=True)
    standby = {"standby": (f"{long}a", f"{long}b"), "activity": takeover().rings[0].activity}
    served.status = replace(
        status,
        loader=long,
        loads=(replace(status.loads[0], name=long, reason=long),),
        rings=tuple(
            replace(r, ring=long + r.ring, bottleneck=f"stage 0 on {long}", **standby)
            for r in status.rings
        ),
        stages=tuple(replace(s, ring=long + s.ring, host=long + s.host) for s in status.stages),
        nodes=tuple(replace(node, name=long + node.name) for node in status.nodes),
    )
    page.set_viewport_size({"width": 360, "height": 800})
    page.goto(served.link)
    page.wait_for_selector(".stage")
    assert fits(page)


def test_one_lost_host_among_20_rings_takes_one_line_and_hides_no_name(served, page):
    status = fleet(20, 12)
    rings = tuple(
        replace(ring, ring=f"frankfurt-{ring.ring}", healthy=False) for ring in status.rings
    )
    served.status = replace(
        status,
        problems=(
            Problem("host_silent", "no contact with host h1", "h1"),
            *(Problem("ring_broken", f"{ring.ring} cannot answer", "h1") for ring in rings),
            Problem("requests_refused", "9 of 9 requests were refused"),
        ),
        rings=rings,
        stages=tuple(replace(stage, ring=f"frankfurt-{stage.ring}") for stage in status.stages),
    )
    page.goto(served.link)
    assert page.inner_text("#problems > ul").splitlines() == [
        "no contact with host h1",
        "20 more of host h1",
        "9 of 9 requests were refused",
    ]
    assert page.locator(".name").evaluate_all(
        "all => all.every(n => n.scrollWidth <= n.clientWidth)"
    )


def test_a_tap_anywhere_on_a_tile_opens_it(served, page):
    served.status = fleet(20, 12)
    page.set_viewport_size({"width": 400, "height": 800})
    page.goto(served.link)
    page.locator(".ring.folded .stage").nth(30).click()
    assert page.locator(".ring.open .name").all_inner_texts() == ["r2"] and fits(page)


CONTRAST = """(chip) => {
  const paint = document.createElement("canvas").getContext("2d");
  const luminance = (...layers) => {
    for (paint.fillStyle of layers) paint.fillRect(0, 0, 1, 1);
    const [r, g, b] = [...paint.getImageData(0, 0, 1, 1).data].map((value) =>
      value <= 10 ? value / 3294.6 : ((value / 255 + 0.055) / 1.055) ** 2.4);
    return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
  };
  const [own, card] = [chip, chip.closest(".card")].map((each) => getComputedStyle(each));
  const ratio = luminance(own.color) / luminance(card.backgroundColor, own.backgroundColor);
  return Math.max(ratio, 1 / ratio);
}"""


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_every_generations_colour_can_be_read(served, page, scheme):
    status = fleet(1, 2)
    loads = tuple(replace(status.loads[0], generation=number) for number in (1, 2, 3))
    served.status = replace(status, loads=loads)
    page.emulate_media(color_scheme=scheme)
    page.goto(served.link)
    page.wait_for_selector(".load")
    ratios = [chip.evaluate(CONTRAST) for chip in page.locator(".load .chip").all()]
    assert len(ratios) == 3 and min(ratios) >= 4.5


def test_with_two_models_a_ring_shows_its_model_and_is_found_by_it(served, page):
    status = fleet(1, 4, reloading=1)
    first, second = status.loads
    move = Event(0, "move", 8, "ring r0 from h1 to h7")
    served.status = replace(status, loads=(first, replace(second, name="mini")), moves=(move,))
    page.goto(served.link)
    page.fill("#filter", "mini")
    [found] = page.locator(".ring").all_inner_texts()
    assert "mini" in found and "generation 8 (mini)" in page.locator("#moves").inner_text()


def test_the_token_gap_shows_during_a_long_answer_and_the_title_a_lost_loader(served, page):
    served.status = replace(fleet(1, 4), token_gap_s=None)
    page.goto(served.link)
    assert "150 ms" in page.locator(".figures").inner_text()
    served.status = None
    page.wait_for_selector("#stale")
    assert page.title() == "Out of contact · ringserve"


def test_folded_rings_differ_by_name_and_are_found_by_their_only_model(served, page):
    status, prefix = fleet(20, 12), "a-rather-long-data-centre-"
    rings = tuple(replace(row, ring=prefix + row.ring) for row in status.rings)
    stages = tuple(replace(row, ring=prefix + row.ring) for row in status.stages)
    served.status = replace(status, rings=rings, stages=stages)
    page.goto(served.link)
    page.fill("#filter", status.loads[-1].name)
    names = page.locator(".ring .name")
    assert len(set(names.all_inner_texts())) == 20
    assert names.evaluate_all("all => all.every(each => each.scrollWidth <= each.clientWidth)")


def test_a_hidden_tab_s_title_follows_the_problems(served, page):
    served.status = fleet(1, 12)
    page.clock.install()
    page.goto(served.link)
    page.wait_for_selector("#problems.fine")
    page.evaluate("Object.defineProperty(document, 'hidden', {value: true})")
    served.status = replace(served.status, problems=(Problem("host_silent", "h1 is silent"),))
    page.clock.fast_forward(11_000)
    wait_for(lambda: page.clock.run_for(1000) or page.title() == "1 problem · ringserve", "it")


def test_a_ring_with_only_flex_work_does_not_look_idle(served, page):
    status = fleet(1, 12)
    busy = replace(status.rings[0], running=0, flex_running=60, flex_waiting=7)
    served.status = replace(status, rings=(busy,))
    page.goto(served.link)
    assert "67 flex" in page.inner_text(".ring button")
    assert "67 flex sessions" in page.inner_text(".load")
    assert "flex running 60 / 67" in " ".join(page.inner_text(".figures").lower().split())
