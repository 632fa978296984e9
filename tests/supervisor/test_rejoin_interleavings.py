"""Runs the rejoin planner under random interleavings, stale reads and late requests."""

import itertools
import random
from dataclasses import replace

import pytest

from layerfair.config import ServerAddress
from layerfair.supervisor.membership import (
    AddLearner,
    AddPlaceholder,
    AnnounceRemoval,
    EtcdMember,
    Membership,
    Removal,
    RemoveMember,
    plan_rejoin_step,
)


class SimulatedCluster:
    """etcd's member list and the removal key. Any request may be delivered arbitrarily late."""

    def __init__(self, server_count):
        self.servers = [ServerAddress(name=f"s{i}", host=f"h{i}") for i in range(server_count)]
        self.unused_ids = itertools.count(1)
        self.members = [
            EtcdMember(next(self.unused_ids), s.etcd_peer_url, name=s.name) for s in self.servers
        ]
        self.retired_hosts = []
        self.own_ids = [member.member_id for member in self.members]
        self.removal, self.removal_revision = None, 0
        self.requests = []

    def get_membership(self):
        return Membership(tuple(self.members), self.removal, self.removal_revision)

    def find_own_member(self, index):
        return next((m for m in self.members if m.member_id == self.own_ids[index]), None)

    def send_request(self, index, is_announcer_stalled):
        membership, address = self.get_membership(), self.servers[index]
        if member := self.find_own_member(index):
            step = member  # A request for promotion, or for the voter's current URL.
        else:
            step = plan_rejoin_step(membership, self.servers, address, is_announcer_stalled)
        if isinstance(step, AnnounceRemoval):
            (target,) = (m for m in self.members if m.member_id == step.member_id)
            assert target.is_learner or target.name in ("", address.name)
        self.requests.append((index, address, membership.removal_revision, step))

    def add_member(self, peer_url, is_learner):
        has_learner = any(member.is_learner for member in self.members)
        if self.get_membership().find_member(peer_url) or (is_learner and has_learner):
            return None
        self.members.append(EtcdMember(next(self.unused_ids), peer_url, is_learner))
        return self.members[-1].member_id

    def deliver_request(self, request_index, is_reply_lost):
        index, address, removal_revision, step = self.requests.pop(request_index)
        match step:
            case AnnounceRemoval(member_id) if removal_revision == self.removal_revision:
                self.removal = Removal(member_id=member_id, announcer_name=address.name)
                self.removal_revision += 1
            case RemoveMember(member_id):
                self.members = [m for m in self.members if m.member_id != member_id]
            case AddPlaceholder(peer_url):
                self.add_member(peer_url, is_learner=False)
            case AddLearner():
                member_id = self.add_member(address.etcd_peer_url, is_learner=True)
                if member_id and not is_reply_lost and address == self.servers[index]:
                    self.own_ids[index] = member_id
            case EtcdMember():
                member = replace(step, is_learner=False, name=address.name)
                if not self.get_membership().find_member(address.etcd_peer_url):
                    member = replace(member, peer_url=address.etcd_peer_url)
                self.members = [member if m == step else m for m in self.members]

    def replace_machine(self, index, is_disk_kept=False, is_host_reused=False):
        old, host = self.servers[index], f"h{next(self.unused_ids)}-new"
        if is_host_reused and self.retired_hosts:
            host = self.retired_hosts.pop()
        self.retired_hosts.append(old.host)
        self.servers[index] = ServerAddress(name=old.name, host=host)
        member = self.find_own_member(index)
        if not (is_disk_kept and member and not member.is_learner):
            self.own_ids[index] = None


@pytest.mark.parametrize("change", [None, "is_disk_kept", "is_host_reused"])
@pytest.mark.parametrize("server_count", [3, 4, 5, 9])
def test_at_most_one_voter_is_missing_and_everyone_rejoins(server_count, change):
    min_voter_count = server_count
    for seed in range(150):
        generator, cluster = random.Random(seed), SimulatedCluster(server_count)
        for _ in range(200):
            index, choice = generator.randrange(server_count), generator.random()
            if choice < 0.08:
                cluster.own_ids[index] = None
            elif choice < 0.09:
                cluster.replace_machine(index)
            elif choice < 0.13 and change:
                cluster.replace_machine(index, **{change: True})
            elif choice < 0.55:
                cluster.send_request(index, is_announcer_stalled=generator.random() < 0.5)
            elif cluster.requests:
                request_index = generator.choice([-1, generator.randrange(len(cluster.requests))])
                cluster.deliver_request(request_index, is_reply_lost=generator.random() < 0.2)
            min_voter_count = min(min_voter_count, cluster.get_membership().count_voters())

        # Once faults stop, each server in turn must finish while the others stay stalled.
        for index in list(range(server_count)) * 2:
            for _ in range(12 + 2 * server_count):
                cluster.send_request(index, is_announcer_stalled=True)
                cluster.deliver_request(-1, is_reply_lost=False)
        own_members = [cluster.find_own_member(index) for index in range(server_count)]
        assert all(member and not member.is_learner for member in own_members), seed
    assert min_voter_count == server_count - 1
