"""A station follows the bank also while its line is idle."""


def test_an_idle_station_reports_the_need_for_a_recalibration(line, monkeypatch):
    monkeypatch.setattr("refbank.station.reports.REPORT_INTERVAL_SECONDS", 0.1)
    monkeypatch.setattr("refbank.station.calibration.calibrator._VERSION_CHECK_SECONDS", 0.1)
    line.create_part_type(capacity=1000)
    vectors = line.sample_patches(400)
    receipt = line.client.submit_contribution(line.part_type, vectors, station_id="x", sequence=1)
    line.publish_vectors(line.sample_patches(400, offset=2))
    with line.open_station() as station:
        station.calibrate_threshold(line.sample_parts(99))
        line.retract_contribution(receipt)
        line.wait_until(lambda: "station_needs_recalibration" in line.list_problem_kinds())
