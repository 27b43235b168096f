import threading


def test_tensor_is_copied_to_the_host_on_the_callers_thread(admin_client, published_bank):
    class DeviceTensor:
        def detach(self):
            return self

        def cpu(self):
            threads.append(threading.current_thread())
            return published_bank.rows[:5]

    threads = []
    assert admin_client.score_patches(published_bank.name, DeviceTensor()).distances.max() == 0
    assert threads == [threading.current_thread()]
