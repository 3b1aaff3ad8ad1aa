// Which retention period decides custody and erasure while a revision is void or withdrawn.
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class UntrustedRetentionTest : public RecordStoreTest {
 protected:
  static constexpr std::string_view kSource = "/site/live/source";

  UntrustedRetentionTest() { source.retention = 100s; }

  void add_cut(std::string_view uri, std::optional<std::chrono::seconds> retention = {}) {
    StreamDescription cut = describe_cut(uri, get_id(kSource, 1));
    cut.segment_count = 1;
    cut.retention = retention;
    add_stream(cut);
  }

  void add_erased_cut() {
    add_cut("/site/live/erased");
    add_record({sign_erasure_order({{get_id("/site/live/erased", 1)}}, site).value()});
  }

  void withdraw_reversibly(std::string_view uri) {
    add_record(sign_record(
        Withdrawal{parse_name(uri), 1, std::vector<std::uint64_t>(), /*is_reversible=*/true},
        site));
  }

  bool has_erased_segments() {
    return !host.store->get_index().list_erased_ranges(get_id(kSource, 1)).empty();
  }

  /// Returns the first revision. It is 120 s old on return, and the second one is 40 s old.
  KeptRecord add_revised_source() {
    const SignedRecord first = sign_record(source, publisher);
    add_record(first);
    add_erased_cut();
    run_for(80s);
    ++source.revision;
    add_stream(source);
    run_for(40s);
    return {get_fingerprint(first.packet)};
  }

  StreamDescription source = describe_version(kSource, 1);
};

TEST_F(UntrustedRetentionTest, RevokedClipKeepsItsRenewal) {
  add_revised_source();
  revoke_key(publisher);
  EXPECT_EQ(get_status(kSource).state, VersionState::untrusted);
  EXPECT_EQ(get_status(kSource).custody_state, VersionState::untrusted);
  EXPECT_FALSE(has_erased_segments());
  run_for(61s);
  EXPECT_EQ(get_status(kSource).custody_state, VersionState::expired);
  EXPECT_TRUE(has_erased_segments());
}

TEST_F(UntrustedRetentionTest, RenewalAfterTheCutoffExtendsOnlyCustody) {
  revoke_key(publisher, 1, {add_revised_source()});
  EXPECT_EQ(get_status(kSource).state, VersionState::expired);
  EXPECT_EQ(get_status(kSource).custody_state, VersionState::active);
  EXPECT_FALSE(has_erased_segments());
  revoke_key(publisher, 2, {{get_fingerprint(sign_record(source, publisher).packet)}});
  EXPECT_EQ(get_status(kSource).state, VersionState::active);
}

TEST_F(UntrustedRetentionTest, RevokedFeedKeepsTheSegmentsAfterItsStall) {
  source.kind = StreamKind::live;
  source.segment_count.reset();
  add_revised_source();
  ASSERT_EQ(get_status(kSource).first_custody_segment, 0);
  revoke_key(publisher);
  EXPECT_EQ(get_status(kSource).first_custody_segment, 0);
  EXPECT_FALSE(has_erased_segments());
}

TEST_F(UntrustedRetentionTest, WithdrawnCutKeepsErasedSegmentsUntilItExpires) {
  add_stream(source);
  add_cut("/site/live/withdrawn", 200s);
  withdraw_reversibly("/site/live/withdrawn");
  add_erased_cut();
  run_for(199s);
  EXPECT_FALSE(has_erased_segments());
  run_for(2s);
  EXPECT_TRUE(has_erased_segments());
}

TEST_F(UntrustedRetentionTest, WithdrawnSourceLosesTheSegmentsOfAnErasedCutWhenItExpires) {
  add_stream(source);
  add_erased_cut();
  withdraw_reversibly(kSource);
  run_for(99s);
  EXPECT_FALSE(has_erased_segments());
  run_for(2s);
  EXPECT_TRUE(has_erased_segments());
}

}  // namespace
}  // namespace ridgecast::directory
