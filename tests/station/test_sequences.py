def test_upload_gets_a_new_sequence_if_other_vectors_have_just_taken_its_own(line, monkeypatch):
    line.create_part_type()
    submit_contribution = line.client.submit_contribution

    def submit_other_vectors_first(part_type, vectors, **options):
        monkeypatch.undo()
        submit_contribution(part_type, line.sample_patches(5), **options | {"origins": None})
        return submit_contribution(part_type, vectors, **options)

    with line.open_station() as station:
        station.add_approved_patches(patches := line.sample_patches(30))
        monkeypatch.setattr(line.client, "submit_contribution", submit_other_vectors_first)
        assert [receipt.sequence for receipt in line.sync_station(station)] == [2]
    assert line.compute_distances(patches).max() == 0
