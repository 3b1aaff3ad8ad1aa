#include "content/sample_site.hpp"
#include "durability/site_fixture.hpp"
#include "sharing/phone_copies.hpp"

namespace ridgecast::test {
namespace {

/// Each pole has room for two clips, and holds one that `crew` has signed.
class StolenKeyTest : public SiteFixture {
 protected:
  StolenKeyTest() {
    build_site(3, 0.1, std::vector<std::uint64_t>(3, 1'600'000));
    write_clip(*get_node(kPublisher)
                    .get_producer()
                    ->start_publication({SampleSite::describe_clip(), crew})
                    .value());
    clip = wait_until_safe();
    run_for(20s);
  }

  void publish_signed_record(const Buffer& packet, const Identity& signer) {
    ASSERT_TRUE(get_directory(1).publish_record(packet, signer.certificate->packet));
    run_for(5s);
  }

  void withdraw_clip(const Identity& signer) {
    publish_signed_record(
        sign_withdrawal({clip->name, clip->version, std::vector<std::uint64_t>(), true}, signer)
            .value(),
        signer);
  }

  StreamDescription describe_next_revision() const {
    StreamDescription description = *clip;
    ++description.revision;
    return description;
  }

  void publish_revision(const StreamDescription& description, const Identity& signer) {
    publish_signed_record(sign_stream(description, signer).value()->packet, signer);
  }

  /// Offers the poles more video than they have room for, and stops the publisher.
  void fill_stores() {
    for (const std::string_view name : {"/site/first", "/site/second"})
      write_clip(*start_publication(kPublisher, name, StreamKind::clip));
    run_for(60s);
    stop_node(kPublisher);
  }

  /// Revokes `key`, but keeps the original record of the clip.
  void revoke_key(const Identity& key) {
    const KeptRecord kept{directory::get_fingerprint(clip->packet)};
    publish_record(1, sign_revocation({key.get_id(), 1, {kept}}, site));
    run_for(10s);
  }

  void expire_crew_key() {
    publish_record(1, sign_site_time({.time = crew.certificate->not_after + 1h}, site));
    run_for(10s);
  }

  /// Returns a phone that holds the clip, and whose pole is 1.
  std::size_t add_holder() {
    const std::size_t phone = add_phone(1);
    expect_retrievable(phone, clip);
    return phone;
  }

  /// Returns true if a new phone that loses its pole gets a segment from `holder`.
  bool can_fetch_from_phone(std::size_t holder) {
    const std::size_t phone = add_phone(2);
    const StreamPtr stream = resolve_name(phone, clip->name.to_uri()).value();
    set_link(phone, 2, 1);
    set_link(phone, holder);
    run_for(20s);
    return fetch_segment(phone, {.stream = stream}).has_value();
  }

  Identity crew = issue_identity(
      site, {KeyRole::publisher, parse_name("/site"), "crew", site.certificate->not_before + 24h},
      random);
  StreamPtr clip;
};

TEST_F(StolenKeyTest, VideoThatItWithdrawsSurvivesFullStores) {
  withdraw_clip(crew);
  EXPECT_EQ(get_error(get_directory(2).find_stream(clip->id)), ErrorCode::withdrawn);
  fill_stores();
  revoke_key(crew);
  expect_retrievable(1, clip);
}

TEST_F(StolenKeyTest, VideoThatItWithdrawsIsRepaired) {
  withdraw_clip(crew);
  stop_node(kPublisher);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    wipe_node(pole);
    run_for(90s);
  }
  revoke_key(crew);
  expect_retrievable(1, clip);
}

TEST_F(StolenKeyTest, HandoverThatItInterruptsEndsAfterTheRevocation) {
  withdraw_clip(site);
  set_connected(2, false);
  const auto publication = start_publication(kPublisher, "/site/pending", StreamKind::clip);
  write_clip(*publication);
  run_for(10s);
  const StreamPtr pending = publication->get_status().stream;
  publish_signed_record(sign_withdrawal({pending->name, pending->version}, crew).value(), crew);
  set_connected(2, true);
  run_for(30s);
  const auto later = start_publication(kPublisher, "/site/later", StreamKind::clip);
  write_clip(*later);
  EXPECT_TRUE(run_until([&] { return later->get_status().is_safe_to_leave; }));
  revoke_key(crew);
  EXPECT_TRUE(run_until([&] {
    return get_node(2).get_custody_used_bytes() == get_node(1).get_custody_used_bytes();
  }));
  stop_node(kPublisher);
  stop_node(1);
  expect_retrievable(2, pending);
}

TEST_F(StolenKeyTest, SiteKeyFreesTheSpaceOfVideoThatAPublisherHasWithdrawn) {
  withdraw_clip(crew);
  EXPECT_EQ(list_custodians().size(), kCustodyCopyCount);
  withdraw_clip(site);
  EXPECT_THAT(list_custodians(), testing::IsEmpty());
}

TEST_F(StolenKeyTest, VideoWhoseRetentionItShortensSurvivesFullStores) {
  StreamDescription revision = describe_next_revision();
  revision.retention = 1s;
  revision.retain_until = revision.published_at + 1s;
  publish_revision(revision, crew);
  fill_stores();
  revoke_key(crew);
  expect_retrievable(1, clip);
}

TEST_F(StolenKeyTest, VideoThatItDeclaresACutOfErasedVideoIsNotErased) {
  const StreamPtr erased = hand_over_clip("/site/erased");
  stop_node(kPublisher);
  publish_record(1, sign_withdrawal({erased->name, erased->version}, site));
  StreamDescription revision = describe_next_revision();
  revision.cut = {erased->id, 0};
  publish_revision(revision, crew);
  revoke_key(crew);
  expect_retrievable(1, clip);
}

TEST_F(StolenKeyTest, RevisionOfAnotherKeysVideoDoesNotCorruptItsManifests) {
  stop_node(kPublisher);
  const Identity thief = create_publisher();
  publish_revision(describe_next_revision(), thief);
  // The scrubbers read every segment in this time.
  run_for(120s);
  revoke_key(thief);
  expect_retrievable(1, clip);
}

TEST_F(StolenKeyTest, PhoneTakesNoManifestFromAPhoneAfterTheRevocation) {
  const std::size_t holder = add_holder();
  set_link(holder, 1, 1);
  ASSERT_TRUE(can_fetch_from_phone(holder));
  const std::size_t thief = add_holder();
  set_link(thief, 1, 1);
  revoke_key(crew);
  EXPECT_FALSE(can_fetch_from_phone(thief));
  expect_retrievable(add_phone(1), clip);
}

TEST_F(StolenKeyTest, PhoneDiscardsItsCopiesOnlyWhenItHearsThatTheirKeyIsInvalid) {
  const std::size_t phone = add_holder();
  const auto has_copy = [&] {
    EXPECT_TRUE(resolve_name(phone, clip->name.to_uri()));
    run_for(1s);
    const PacketName manifest{.key = {clip->id, 0}, .kind = PacketKind::manifest};
    return !get_node(phone).get_transport().read_cached_packet(manifest).empty();
  };
  publish_record(1, sign_site_time({.time = crew.certificate->not_after - 1h}, site));
  run_for(40s);
  EXPECT_TRUE(has_copy());
  expire_crew_key();
  run_for(30s);
  EXPECT_FALSE(has_copy());
  expect_retrievable(phone, clip);
  revoke_key(crew);
  run_for(30s);
  EXPECT_FALSE(has_copy());
  expect_retrievable(phone, clip);
}

TEST_F(StolenKeyTest, PhoneTakesNoManifestFromAPhoneAfterTheExpiry) {
  const std::size_t thief = add_holder();
  set_link(thief, 1, 1);
  expire_crew_key();
  EXPECT_FALSE(can_fetch_from_phone(thief));
}

TEST_F(StolenKeyTest, PoleTakesNoCopyFromAPhoneAfterTheRevocation) {
  const std::size_t thief = add_holder();
  stop_node(kPublisher);
  const std::size_t pole = add_node(NodeRole::relay);
  set_link(pole, 1);
  set_link(thief, 1, 1);
  revoke_key(crew);
  set_link(pole, 1, 1);
  set_link(thief, pole);
  ASSERT_TRUE(run_until(
      [&] { return get_node(pole).get_transport().get_phone_copies()->get_phone_count() > 0; },
      300s));
  EXPECT_FALSE(fetch_segment(pole, {.stream = clip}));
  EXPECT_EQ(get_counter(pole, "sharing.uploaded_segments"), 0);
  // A phone that has heard of the revocation has no copy for `pole` to refuse.
  const PacketName manifest{.key = {clip->id, 0}, .kind = PacketKind::manifest};
  EXPECT_FALSE(get_node(thief).get_transport().read_cached_packet(manifest).empty());
}

TEST_F(StolenKeyTest, WithdrawalThatACutOffPoleAcceptsAfterTheExpiryHasNoEffect) {
  const std::size_t phone = add_phone(1);
  expect_retrievable(phone, clip);
  set_connected(1, false);
  publish_record(3, sign_site_time({.time = crew.certificate->not_after + 1h}, site));
  run_for(20s);
  withdraw_clip(crew);
  ASSERT_EQ(get_error(resolve_name(phone, clip->name.to_uri())), ErrorCode::withdrawn);
  set_connected(1, true);
  set_link(phone, 1);
  run_for(40s);
  for (const std::size_t node : {phone, std::size_t{1}, pole_count}) expect_retrievable(node, clip);
}

TEST_F(StolenKeyTest, WithdrawalFromBeforeTheExpiryReachesAPoleThatHasPassedIt) {
  set_connected(pole_count, false);
  withdraw_clip(crew);
  run_for(20s);
  publish_record(pole_count, sign_site_time({.time = crew.certificate->not_after + 1h}, site));
  run_for(20s);
  set_connected(pole_count, true);
  run_for(40s);
  for (std::size_t pole = 1; pole <= pole_count; ++pole) {
    restart_node(pole);
    run_for(10s);
    EXPECT_EQ(get_error(get_directory(pole).find_stream(clip->id)), ErrorCode::withdrawn);
  }
}

}  // namespace
}  // namespace ridgecast::test
