import runpy
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from PIL import Image

from refbank import Station
from refbank.client.heat_maps import ABOVE_THRESHOLD_COLOR

example = SimpleNamespace(**runpy.run_path(Path(__file__).parents[2] / "examples/patchcore.py"))


def test_the_example_locates_the_scratch_and_a_batch_equals_single_images(cluster, tmp_path):
    client, state_directory = cluster.create_client(), tmp_path / "station"
    extract_features = example.create_numpy_extractor()
    verdicts = example.run_example(client, state_directory, tmp_path, extract_features)
    assert [verdict.outcome for verdict in verdicts] == ["pass", "pass", "fail", "pass"]
    colors = np.asarray(Image.open(tmp_path / "part-2.png"))[::25, ::25]
    assert colors.shape == (12, 20, 3)
    red_patches = np.argwhere((colors == ABOVE_THRESHOLD_COLOR).all(axis=2))
    assert red_patches.tolist() == [[3, 13], [3, 14], [3, 15]]

    features = extract_features(example.create_images(np.random.default_rng(7), 3))
    paths = [tmp_path / f"batch-{index}.png" for index in range(3)]
    bank, single_path = client.export_vectors("brushed-panel"), tmp_path / "single.png"
    with Station(
        client, "brushed-panel", station_id="camera-1", state_directory=state_directory
    ) as station:
        for index, verdict in enumerate(example.inspect_batch(station, features, paths)):
            (single,) = example.inspect_batch(station, features[index : index + 1], [single_path])
            assert (single.outcome, single.score) == (verdict.outcome, verdict.score)
            assert np.array_equal(single.distances, verdict.distances)
            assert single_path.read_bytes() == paths[index].read_bytes()
            expected = np.linalg.norm(bank - features[index, :, 5, 17], axis=1).min()
            assert np.isclose(verdict.distances[5 * 20 + 17], expected, rtol=1e-4)
