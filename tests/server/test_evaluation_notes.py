"""An evaluation says if its good parts were approved into the bank."""

import numpy as np

from refbank.testing import LocalCluster


def test_approved_parts_are_named_although_a_full_bank_lacks_most_of_their_patches(tmp_path):
    parts = np.random.default_rng(0).standard_normal((12, 200, 16), np.float32)
    parts[:, :50] = 9  # a constant background, which the bank has too
    with LocalCluster(tmp_path, 1) as cluster, cluster.create_client() as client:
        client.create_part_type("door", 16, capacity=400)
        receipt = client.submit_contribution("door", parts[:8], station_id="s", sequence=1)
        client.wait_until_published(receipt)

        def list_notes(indices):
            for index in indices:
                client.add_evaluation_part("door", parts[index], part_id=f"p{index}", label="good")
            report = client.evaluate_version("door", threshold=1.0)
            assert min(part.score for part in report.parts) > 0
            return report.notes

        assert list_notes(range(8, 12)) == []
        (note,) = list_notes(range(2))
        assert note.startswith("2 good parts are in the bank") and note.endswith("p0, p1")
