// A publisher's ages of a record that it held before any pole did.
#include "base/storage_codec.hpp"
#include "directory/store_fixture.hpp"

namespace ridgecast::directory {
namespace {

class HandoverAgeTest : public RecordStoreTest {
 protected:
  HandoverAgeTest() {
    laptop.environment.read_wall_clock = [this] { return start_time + downtime; };
  }

  void restart_after(SiteTime duration) {
    laptop.flush_writes();
    downtime += duration;
    laptop.restart_store();
  }

  Age get_calendar_age() { return laptop.store->get_ages().get_calendar_age(fingerprint); }

  SiteTime downtime{};
  StoreHost laptop{site, NodeRole::publisher};
  SignedRecord record = sign_record(describe_version("/site/live/clip", 1), publisher);
  Fingerprint fingerprint = get_fingerprint(record.packet);
};

TEST_F(HandoverAgeTest, FirstReportOfAPoleReplacesTheTimeBeforeTheHandover) {
  ASSERT_TRUE(laptop.store->add_record(record));
  restart_after(1h);
  ASSERT_EQ(get_calendar_age(), 1h);
  laptop.store->add_records({record}, KeyRole::pole);
  EXPECT_EQ(get_calendar_age(), 0s);
}

TEST_F(HandoverAgeTest, PoleWithoutAClockDoesNotLowerAConfirmedAge) {
  ASSERT_TRUE(laptop.store->add_record(record));
  laptop.store->add_records({record}, KeyRole::pole);
  restart_after(1h);
  laptop.store->confirm_arrival(fingerprint, {});
  EXPECT_EQ(get_calendar_age(), 1h);
}

TEST_F(HandoverAgeTest, FirstReportOfAPoleReplacesTheAgesThatAnEarlierReleaseStored) {
  laptop.store->add_records({record}, KeyRole::pole);
  laptop.flush_writes();
  laptop.store.reset();
  // Release 1cce79a stored no marks, and no clock reading after the running time.
  Bytes running_time;
  ByteWriter(running_time).write_integer(std::int64_t{10'000});
  laptop.storage.write_value("running-time/1", encode_checked_value(std::move(running_time)));
  laptop.open_store();
  restart_after(1h);
  ASSERT_EQ(get_calendar_age(), 1h);
  laptop.store->confirm_arrival(fingerprint, {});
  EXPECT_EQ(get_calendar_age(), 0s);
}

TEST_F(HandoverAgeTest, RecordFromAPoleIsConfirmed) {
  laptop.store->add_records({record}, KeyRole::pole);
  restart_after(1h);
  laptop.store->confirm_arrival(fingerprint, {});
  EXPECT_EQ(get_calendar_age(), 1h);
}

}  // namespace
}  // namespace ridgecast::directory
