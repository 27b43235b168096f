from refbank.station.audit.explanation import explain_verdict
from refbank.station.audit.records import VerdictRecord
from refbank.testing import LocalCluster


def test_one_node_explains_a_verdict(tmp_path, create_rows):
    with LocalCluster(tmp_path, 2) as cluster:
        client = cluster.create_client()
        client.create_part_type("door", 16, 100)
        receipt = client.submit_contribution("door", create_rows(5, 0), station_id="s", sequence=1)
        version = client.wait_until_published(receipt)
        cluster.stop_node(1)
        record = VerdictRecord(
            inspected_at=0, outcome="not_inspected", version=version, nearest_vector_id=3
        )
        explanation = explain_verdict(client, "door", record)
        assert explanation.trace_error is None and explanation.contribution.receipt == receipt
