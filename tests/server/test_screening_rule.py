"""The screening decision, without a cluster."""

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from refbank.banks.contributions import CONTRIBUTION_DTYPE
from refbank.coreset import select_greedy
from refbank.server.review.screening_rule import (
    AcceptedRows,
    Assessment,
    ScreeningState,
    assess_upload,
    charge_upload,
)
from refbank.simulation.mixture import PROFILES, Mixture

RNG = np.random.default_rng


@pytest.fixture(autouse=True)
def limit_blas_threads():
    """As in a node. On a busy machine, spinning BLAS threads make `eigh` take minutes."""
    with threadpool_limits(1):
        yield


def create_accepted(uploads, capacity=20_000):
    """`uploads` are (station index, vectors), in ledger order."""
    table = np.zeros(len(uploads), CONTRIBUTION_DTYPE)
    table["station_index"], table["row_count"] = zip(
        *((i, len(v)) for i, v in uploads), strict=True
    )
    table["first_vector_id"] = np.cumsum(table["row_count"]) - table["row_count"]
    return AcceptedRows(table, np.concatenate([v for _, v in uploads]).__getitem__, capacity)


def screen_upload(uploads, station_index, vectors, state=None):
    accepted, state = create_accepted(uploads), state or ScreeningState()
    own_rows = accepted.sample_station(station_index)
    assessment = assess_upload(accepted.fit_reference(), vectors, own_rows, state)
    return charge_upload(state, assessment, str(len(uploads)), accepted.cost_limit)


def is_held(*arguments):
    return isinstance(screen_upload(*arguments), str)


def sample_uploads(mixture, station_count):
    return [(index, mixture.sample_patches(2000, index, 0)) for index in range(station_count)]


@pytest.mark.parametrize("station_count", [1, 4])
@pytest.mark.parametrize("profile", PROFILES)
def test_faulty_uploads_are_held_and_healthy_uploads_pass(profile, station_count):
    mixture = Mixture(profile, 0, 7)
    uploads, healthy = sample_uploads(mixture, station_count), mixture.sample_patches(2000, 9, 1)
    noise = RNG(0).standard_normal(healthy.shape, np.float32)
    for faulty in (healthy * 0.001, healthy * 10, healthy * 1e15, healthy[:1] * 0, noise):
        assert is_held(uploads, 9, faulty)
    assert is_held(uploads, 9, healthy.mean(axis=0) + healthy.std(axis=0) * noise)
    assert is_held(uploads, 9, np.concatenate([healthy, healthy[:300] * 255]))
    assert is_held(uploads, 9, healthy[:1] + 50 + 0.01 * noise)  # one mode, but a large one
    rare_mode = healthy[:1] + 50 + 0.01 * noise[:300]
    for vectors in (
        healthy,
        healthy * 1.2,
        uploads[0][1],
        np.tile(healthy[:1], (1000, 1)),
        noise[:20],
        np.concatenate([healthy, rare_mode]),
    ):
        assert not is_held(uploads, 9, vectors)


@pytest.mark.parametrize("station_index", [0, 1])
def test_faulty_rows_in_small_uploads_are_bounded(station_index):
    """The faulty rows that pass must not become the measure of the next upload."""
    uploads, state = sample_uploads(Mixture("overlapping", 0), 1), ScreeningState()
    for seed in range(20):
        faulty = RNG(seed).standard_normal((8, 256), np.float32)
        if not isinstance(outcome := screen_upload(uploads, station_index, faulty, state), str):
            uploads, state = [*uploads, (station_index, faulty)], outcome
    assert len(uploads) == 1 + 4
    assert "earlier uploads" in outcome


def test_resend_is_charged_once_and_healthy_uploads_repay_the_cost():
    state = charge_upload(ScreeningState(), Assessment(20, "far"), "a", 32)
    assert charge_upload(state, Assessment(20, "far"), "a", 32) == state
    assert isinstance(charge_upload(state, Assessment(20, "far"), "b", 32), str)
    assert charge_upload(state, Assessment(-5, ""), "b", 1).cost == 15
    assert charge_upload(state, Assessment(-50, ""), "b", 32) == ScreeningState()


def test_faulty_first_contributor_is_outvoted():
    mixture = Mixture("overlapping", 0)
    uploads = [(5, mixture.sample_patches(16_000, 5, 0) * 255), *sample_uploads(mixture, 1)]
    assert is_held(uploads, 5, mixture.sample_patches(2000, 5, 1) * 255)
    assert not is_held(uploads, 1, mixture.sample_patches(2000, 1, 1))


def test_approval_extends_to_similar_uploads_of_that_station_only():
    mixture, approved = Mixture("overlapping", 0), ScreeningState(is_approved=True)
    uploads = [*sample_uploads(mixture, 3), (5, mixture.sample_patches(2000, 5, 0) * 10)]
    vectors = mixture.sample_patches(2000, 5, 1)
    assert not is_held(uploads, 5, vectors * 10, approved)
    assert not is_held(uploads, 5, vectors, approved)
    assert is_held(uploads, 5, vectors * 1000, approved)
    assert is_held(uploads, 0, vectors * 10, approved)


@pytest.mark.parametrize("dimension", [1, 2, 3, 16, 1536])
@pytest.mark.parametrize("scale", [1e-20, 1, 1e12])
def test_any_dimension_and_scale_is_screened(dimension, scale):
    rows = (scale * (5 + RNG(0).standard_normal((3, 1000, dimension)))).astype(np.float32)
    assert not is_held([(0, rows[0])], 1, rows[1])
    assert is_held([(0, rows[0])], 1, rows[2] * 1000)


def test_repeated_rows_do_not_narrow_the_reference():
    mixture = Mixture("overlapping", 0)
    rows = np.tile(mixture.sample_patches(400, 0, 0), (4, 1))
    assert not is_held([(0, rows), (1, rows)], 2, mixture.sample_patches(2000, 2, 0))


def test_first_summary_of_few_images_holds_no_other_image():
    """Each image varies along few axes of a common spectrum, as real features do."""
    rng, spectrum = RNG(0), np.arange(1, 257) ** -0.6

    def sample_images(count):
        bases = rng.standard_normal((count, 20, 256)) * spectrum
        return (1 + rng.standard_normal((count, 784, 20)) @ bases).reshape(-1, 256).astype("f4")

    rows = sample_images(3)
    uploads, others = [(0, rows[select_greedy(rows, len(rows))])], sample_images(3)
    assert not is_held(uploads, 1, others)
    assert is_held(uploads, 1, others * 10)


def test_few_or_repeated_rows_are_no_reference():
    rows = RNG(0).standard_normal((63, 16), np.float32)
    for vectors in (rows, np.zeros((500, 16), np.float32), np.tile(rows[:5], (100, 1))):
        assert create_accepted([(0, vectors)]).fit_reference() is None


def sample_pixel_blocks(rng, image_count):
    """Return the 16 x 16 blocks of brushed plates, of which a few percent show a bore's edge."""
    shape, coordinates = (image_count, 224, 224), np.arange(224)
    images = rng.uniform(0.5, 0.63, (image_count, 1, 1)) + rng.normal(0, 0.008, shape)
    images += rng.normal(0, 0.025, (image_count, 224, 1))
    for image, (x, y) in zip(images, rng.uniform(66, 74, (image_count, 2)), strict=True):
        radii = np.hypot(coordinates[:, None] - y, coordinates - x)
        image[radii < 24], image[radii < 22] = 0.8, 0.12
    blocks = images.reshape(-1, 14, 16, 14, 16).swapaxes(2, 3)
    return blocks.reshape(-1, 256).astype(np.float32)


def test_edges_like_the_accepted_ones_pass_and_faulty_pixels_are_held():
    rng = RNG(0)
    uploads, healthy = [(0, sample_pixel_blocks(rng, 8))], sample_pixel_blocks(rng, 24)
    assert not is_held(uploads, 1, healthy)
    noise = healthy.mean(axis=0) + healthy.std(axis=0) * rng.standard_normal(healthy.shape, "f4")
    for faulty in (1.5 * healthy, 2 * healthy, 3 * healthy, noise):
        assert is_held(uploads, 1, faulty)


@pytest.mark.xfail(strict=True, reason="the few edges among an upload's probes vary by chance")
def test_no_healthy_upload_of_raw_pixels_is_held():
    for rng in map(RNG, range(20)):
        uploads = [(index, sample_pixel_blocks(rng, 8)) for index in range(4)]
        assert not is_held(uploads, 9, sample_pixel_blocks(rng, 24))
