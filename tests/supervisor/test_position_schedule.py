from layerfair.supervisor.position_schedule import MAX_BURST_COUNT, PublicationSchedule


def list_publication_times(schedule, request_times, start_time, stop_time):
    times = []
    for now in range(start_time, stop_time):
        if now in request_times:
            schedule.request_publication(is_urgent=False)
        times += [now] * schedule.start_publication(now)
    return times


def test_constant_writes_get_a_burst_and_then_one_publication_per_interval():
    times = list_publication_times(PublicationSchedule(10), range(45), 0, 100)
    assert times == [*range(MAX_BURST_COUNT + 1), 20, 30, 40, 50]


def test_idle_intervals_restore_the_burst():
    schedule = PublicationSchedule(10)
    list_publication_times(schedule, range(20), 0, 21)
    assert list_publication_times(schedule, (30, 40, 50), 21, 51) == [30, 40, 50]
    assert list_publication_times(schedule, range(51, 60), 51, 60) == [51, 52, 53]


def test_election_is_published_at_once():
    schedule = PublicationSchedule(10)
    list_publication_times(schedule, range(15), 0, 15)
    schedule.request_publication(is_urgent=True)
    assert schedule.start_publication(15)
