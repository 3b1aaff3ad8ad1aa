#include "custody/pole_roster.hpp"
#include "durability/site_fixture.hpp"

namespace ridgecast::test {
namespace {

/// "Not found" and "complete" need the poles' evidence.
class AbsenceTest : public SiteFixture {
 protected:
  Inventory take_directory_inventory(std::size_t index) {
    return await_result<Inventory>([&](auto on_done) {
             return get_node(index).get_inventory_service().start_inventory(
                 nullptr, kMaxRequestLifetime, on_done);
           })
        .value();
  }

  /// Builds a site like build_site(), in which every node knows that `issued_count` poles have
  /// keys. Only the first `count` of them run.
  void build_issued_site(std::size_t count, std::size_t issued_count) {
    NodeConfig config;
    while (identities.size() < issued_count) {
      identities.push_back(issue_identity(site, {.label = "pole"}, random));
      config.issued_poles.insert(identities.back().get_id());
    }
    pole_count = count;
    add_node(NodeRole::publisher, config);
    for (std::size_t index = 0; index < count; ++index) {
      config.identity = identities[index];
      set_link(index, add_node(NodeRole::relay, config));
    }
    run_for(10s);
  }

  void revoke_pole(std::size_t index, NodeId pole) {
    publish_record(index, sign_revocation({pole}, site));
    run_for(5s);
  }

  std::uint64_t count_inventory_queries() {
    std::uint64_t count = 0;
    for (std::size_t pole = 1; pole <= pole_count; ++pole)
      count += get_node(pole).get_environment().counters.get_value("custody.inventory_queries");
    return count;
  }

  std::vector<Identity> identities;
};

TEST_F(AbsenceTest, APoleThatLacksAnAcknowledgedRecordNeverDeniesItsName) {
  build_site(6, 0);
  hand_over_clip("/site/first");
  const std::size_t phone = add_phone(6);
  run_for(5s);
  frame_filter = [](std::size_t, std::size_t receiver, Bytes& wire) {
    return receiver <= 3 || !(has_message(wire, MessageType::directory_push) ||
                              has_message(wire, MessageType::directory_records));
  };
  const StreamPtr clip = hand_over_clip("/site/clip");
  ASSERT_FALSE(get_directory(6).is_stream_known(clip->id));
  for (const std::size_t index : {pole_count, phone}) {
    const TimePoint started_at = scheduler.now();
    EXPECT_EQ(get_error(resolve_name(index, "/site/clip")), ErrorCode::not_ready) << index;
    EXPECT_LT(scheduler.now() - started_at, 4s);
  }

  frame_filter = {};
  run_for(10s);
  for (const std::size_t index : {pole_count, phone}) {
    EXPECT_TRUE(resolve_name(index, "/site/clip"));
    EXPECT_EQ(get_error(resolve_name(index, "/site/missing")), ErrorCode::not_found);
  }
}

TEST_F(AbsenceTest, AMissingNameIsDeniedWithTwoSilentPolesButNotWithThree) {
  build_site(6, 0);
  hand_over_clip("/site/clip");
  run_for(5s);
  stop_node(6);
  stop_node(5);
  EXPECT_EQ(get_error(resolve_name(1, "/site/missing")), ErrorCode::not_found);
  stop_node(4);
  for (const Duration delay : {0s, 30s}) {
    run_for(delay);
    EXPECT_EQ(get_error(resolve_name(1, "/site/missing")), ErrorCode::not_ready);
    EXPECT_EQ(get_error(resolve_name(1, "/other-site/missing")), ErrorCode::not_found);
  }
}

TEST_F(AbsenceTest, MissingNamesAtAllPolesShareOneBudget) {
  build_site(40, 0);
  hand_over_clip("/site/clip");
  run_for(10s);
  const ndn::Name name = ndn::Name::parse_uri("/site/missing").value();
  const std::uint64_t earlier_count = count_inventory_queries();
  for (int round = 0; round < 30; ++round) {
    std::vector<OperationHandle> lookups;
    lookups.reserve(pole_count);
    for (std::size_t pole = 1; pole <= pole_count; ++pole)
      lookups.push_back(get_directory(pole).resolve_name(name, 2s, [](const auto&) {}));
    run_for(2s);
  }
  // With no budget there would be 48,000.
  EXPECT_LT(count_inventory_queries() - earlier_count, 5000);
  run_for(60s);
  EXPECT_EQ(get_error(resolve_name(20, "/site/missing")), ErrorCode::not_found);
}

TEST_F(AbsenceTest, ARestartedPoleMayRunAnOldImageUntilItHasMetTheSilentPoles) {
  build_site(5, 0);
  hand_over_clip("/site/clip");
  run_for(5s);
  stop_node(1);
  restart_node(2);
  run_for(30s);
  EXPECT_TRUE(take_directory_inventory(5).is_directory_complete());
  restart_node(3);
  run_for(10s);
  EXPECT_FALSE(take_directory_inventory(5).is_directory_complete());
  EXPECT_FALSE(take_directory_inventory(add_phone(5)).is_directory_complete());
  EXPECT_EQ(get_error(resolve_name(5, "/site/missing")), ErrorCode::not_found);

  restart_node(1);
  run_for(30s);
  stop_node(1);
  stop_node(2);
  EXPECT_TRUE(take_directory_inventory(5).is_directory_complete());
}

TEST_F(AbsenceTest, AStoreFromBeforeTheUpgradeIsTrustedOnlyWhileTheSiteIsUpgraded) {
  build_site(5, 0);
  const auto start_on_old_stores = [&](std::initializer_list<std::size_t> poles) {
    for (const std::size_t pole : poles) {
      stop_node(pole);
      get_storage(pole).erase_value("roster-started/1");
      get_storage(pole).sync_writes([](const Result<>&) {});
    }
    run_for(30s);
    for (const std::size_t pole : poles) restart_node(pole);
    run_for(40s);
  };
  for (const std::size_t pole : {1, 2}) stop_node(pole);
  start_on_old_stores({3, 4, 5});
  EXPECT_TRUE(take_directory_inventory(5).is_directory_complete());

  start_on_old_stores({1, 2});
  for (const std::size_t pole : {1, 2}) stop_node(pole);
  start_on_old_stores({3});
  EXPECT_FALSE(take_directory_inventory(5).is_directory_complete());
}

TEST_F(AbsenceTest, RevokingOneOfThreeSilentPolesDoesNotCompleteTheList) {
  build_issued_site(6, 6);
  for (const std::size_t pole : {4, 5, 6}) stop_node(pole);
  run_for(30s);
  revoke_pole(1, identities[5].get_id());
  EXPECT_FALSE(take_directory_inventory(1).is_directory_complete());
  EXPECT_FALSE(take_directory_inventory(1).is_complete());

  for (const std::size_t pole : {4, 5}) restart_node(pole);
  run_for(10s);
  for (const std::size_t pole : {4, 5}) stop_node(pole);
  EXPECT_TRUE(take_directory_inventory(1).is_directory_complete());
}

TEST_F(AbsenceTest, ThreeUnseenPolesMayHoldAVersionButTwoSparesCannot) {
  build_issued_site(3, 6);
  hand_over_clip("/site/clip");
  const Inventory inventory = take_directory_inventory(1);
  EXPECT_FALSE(inventory.is_directory_complete() || inventory.is_end_certain());
  EXPECT_EQ(get_error(resolve_name(1, "/site/missing")), ErrorCode::not_ready);
  EXPECT_FALSE(inventory.is_directory_complete(/*spare_pole_count=*/3));

  revoke_pole(1, identities[5].get_id());
  EXPECT_FALSE(take_directory_inventory(1).is_directory_complete(/*spare_pole_count=*/1));
  EXPECT_TRUE(take_directory_inventory(1).is_directory_complete(/*spare_pole_count=*/2));
  EXPECT_TRUE(take_directory_inventory(1).is_end_certain());
  EXPECT_EQ(get_error(resolve_name(1, "/site/missing")), ErrorCode::not_found);
}

TEST_F(AbsenceTest, AViewerGetsNoDenialWhileAPoleIsUnseen) {
  build_issued_site(3, 4);
  hand_over_clip("/site/clip");
  const auto get_viewer_error = [&](const std::string& uri) {
    const auto stream = resolve_name(1, uri);
    EXPECT_EQ(get_error(stream), ErrorCode::not_found);
    const Error error = stream ? Error{} : stream.error();
    return get_node(1).get_directory().qualify_lookup_error(*ndn::Name::parse_uri(uri), error).code;
  };
  EXPECT_EQ(get_viewer_error("/site/missing"), ErrorCode::not_ready);
  EXPECT_EQ(get_viewer_error("/other/missing"), ErrorCode::not_found);

  revoke_pole(1, identities[3].get_id());
  EXPECT_EQ(get_viewer_error("/site/missing"), ErrorCode::not_found);
}

TEST_F(AbsenceTest, TheThirdPoleOfThreeCanBeUnseen) {
  build_issued_site(2, 3);
  const Inventory inventory = take_directory_inventory(1);
  EXPECT_EQ(inventory.unseen_pole_count, 1);
  EXPECT_EQ(inventory.unreachable_pole_count, 0);
  EXPECT_FALSE(inventory.is_directory_complete());
}

TEST_F(AbsenceTest, ADeclaredSpareThatHasRunCastsNoDoubtOnRestartedPoles) {
  build_issued_site(5, 5);
  hand_over_clip("/site/clip");
  run_for(5s);
  stop_node(5);
  for (const std::size_t pole : {1, 2, 3}) restart_node(pole);
  run_for(30s);
  EXPECT_FALSE(take_directory_inventory(1).is_directory_complete());
  EXPECT_TRUE(take_directory_inventory(1).is_directory_complete(/*spare_pole_count=*/1));
  stop_node(4);
  EXPECT_FALSE(take_directory_inventory(1).is_directory_complete(/*spare_pole_count=*/1));
}

TEST_F(AbsenceTest, EmptyPolesAreANewSiteOnlyIfTheyHaveSeenEveryPole) {
  build_issued_site(4, 4);
  EXPECT_EQ(get_error(resolve_name(1, "/site/clip")), ErrorCode::not_found);
  hand_over_clip("/site/clip");
  for (std::size_t index = 0; index <= pole_count; ++index) stop_node(index);
  for (const std::size_t pole : {2, 3, 4}) wipe_node(pole);
  run_for(20s);
  EXPECT_EQ(get_error(resolve_name(3, "/site/clip")), ErrorCode::not_ready);
  EXPECT_FALSE(take_directory_inventory(3).is_directory_complete());
}

TEST_F(AbsenceTest, ASettledRevocationStaysSettledAfterARestart) {
  build_issued_site(6, 6);
  stop_node(6);
  run_for(30s);
  revoke_pole(1, identities[5].get_id());
  run_for(10s);
  for (std::size_t index = 0; index <= 5; ++index) stop_node(index);
  run_for(5s);
  for (std::size_t index = 0; index <= 4; ++index) restart_node(index);
  run_for(30s);
  EXPECT_EQ(get_error(resolve_name(1, "/site/missing")), ErrorCode::not_found);
}

TEST_F(AbsenceTest, TheRosterOfTwoSitesKeepsThePolesWithIssuedKeys) {
  build_issued_site(4, 4);
  for (std::size_t index = 0; index <= pole_count; ++index) {
    stop_node(index);
    Storage& storage = get_storage(index);
    storage.write_value(custody::kMixedRosterKey, *storage.read_value(custody::kRosterKey));
    storage.erase_value(custody::kRosterKey);
    storage.sync_writes([](const Result<>&) {});
  }
  run_for(5s);
  for (const std::size_t pole : {1, 2, 3}) restart_node(pole);
  run_for(10s);
  EXPECT_EQ(take_directory_inventory(1).unreachable_pole_count, 1);
}

}  // namespace
}  // namespace ridgecast::test
