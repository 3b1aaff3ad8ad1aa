#include "directory/record_ages.hpp"

#include <utility>

#include "base/storage_codec.hpp"

namespace ridgecast::directory {
namespace {

/// The number is the format version.
constexpr std::string_view kTimestampPrefix = "record-time/1/";
constexpr std::string_view kRunningTimeKey = "running-time/1";
/// A crash loses at most this much running time.
constexpr Duration kCheckpointInterval = 30s;
/// Calendar ages, which are in whole seconds, cannot show a shorter downtime.
constexpr Duration kMaxCountedDowntime = kCalendarAgeTolerance + 2s;

template <typename... Durations>
Storage::Value encode_durations(Durations... durations) {
  Bytes body;
  (ByteWriter(body).write_integer(std::int64_t{durations.count()}), ...);
  return encode_checked_value(std::move(body));
}

}  // namespace

RecordAges::RecordAges(Environment& environment, bool is_persistent)
    : environment_(environment),
      is_persistent_(is_persistent),
      running_time_origin_(environment.now()),
      flush_timer_(environment.scheduler, [this] { flush_changes(); }) {
  if (is_persistent) load_timestamps();
}

RecordAges::~RecordAges() {
  if (is_persistent_ && !timestamps_.empty()) write_running_time();
}

void RecordAges::write_running_time() {
  const Age clock_reading = std::chrono::ceil<Age>(environment_.now().time_since_epoch());
  environment_.storage.write_value(kRunningTimeKey,
                                   encode_durations(get_running_time(), clock_reading));
}

void RecordAges::save_checkpoint() {
  if (is_persistent_) flush_timer_.start_no_later_than(environment_.now());
}

Age RecordAges::load_running_time() {
  const auto checkpoint = environment_.storage.read_value(kRunningTimeKey);
  if (!checkpoint) return 0ms;
  ByteReader reader = decode_checked_value(*checkpoint);
  const Age running_time(reader.read_integer<std::int64_t>());
  if (!reader.has_more()) return running_time;
  lacks_confirmations_ = false;
  // The monotonic clock outlasts the process. After a reboot, this is less than the time since the
  // boot, so ages stay lower bounds.
  const Age downtime = std::chrono::floor<Age>(environment_.now().time_since_epoch()) -
                       Age(reader.read_integer<std::int64_t>());
  return running_time + (downtime > 0s && downtime <= kMaxCountedDowntime ? downtime : 0ms);
}

void RecordAges::load_timestamps() {
  Age running_time = load_running_time();
  environment_.storage.scan_prefix(kTimestampPrefix, [&](std::string_view key, const auto& value) {
    ByteReader key_reader(to_bytes(key.substr(kTimestampPrefix.size())));
    ByteReader reader = decode_checked_value(value);
    const Timestamp timestamp{Age(reader.read_integer<std::int64_t>()),
                              std::chrono::seconds(reader.read_integer<std::int64_t>()),
                              /*is_loaded=*/true,
                              reader.has_more() && reader.read_integer<std::int64_t>() != 0};
    if (!reader.is_complete()) return;
    timestamps_[key_reader.read_integer<Fingerprint>()] = timestamp;
    running_time_sum_ += timestamp.running_time;
    running_time = std::max(running_time, timestamp.running_time);
  });
  running_time_origin_ -= running_time;
  running_time_at_start_ = running_time;
  if (!timestamps_.empty()) flush_timer_.start_after(kCheckpointInterval);
}

Age RecordAges::get_running_time() const {
  return std::chrono::floor<Age>(environment_.now() - running_time_origin_);
}

void RecordAges::raise_age(Fingerprint fingerprint, AgeReport report) {
  using std::chrono::seconds;
  const Age age = std::clamp(report.age, 0ms, kMaxAge);
  const seconds calendar_age = std::clamp(report.calendar_age, std::chrono::floor<seconds>(age),
                                          std::chrono::floor<seconds>(kMaxAge));
  const Timestamp reported{get_running_time() - age, environment_.read_wall_clock() - calendar_age};
  const auto [entry, is_new] = timestamps_.try_emplace(fingerprint, reported);
  Timestamp& known = entry->second;
  // Without the tolerance, rounding errors would add up as poles copy from each other.
  if (reported.wall_time + kCalendarAgeTolerance < known.wall_time) {
    known.wall_time = reported.wall_time;
    mark_dirty(fingerprint);
  }
  if (!is_new && known.running_time <= reported.running_time) return;
  running_time_sum_ += reported.running_time - (is_new ? 0ms : known.running_time);
  known.running_time = reported.running_time;
  mark_dirty(fingerprint);
}

bool RecordAges::bridge_downtime(Fingerprint setting, std::chrono::seconds time,
                                 std::span<const Fingerprint> records) {
  const Age setting_age = get_calendar_age(setting);
  const bool is_clock_behind =
      environment_.read_wall_clock() + kCalendarAgeTolerance < time + setting_age;
  bool has_raised = false;
  for (const Fingerprint record : records) {
    const auto found = timestamps_.find(record);
    if (found == timestamps_.end() || !found->second.is_loaded) continue;
    const bool has_clock_gone_back =
        get_wall_clock_age(record) + kCalendarAgeTolerance < get_age(record);
    // A crash may have lost the running time since the last checkpoint.
    const auto calendar_age = std::chrono::ceil<std::chrono::seconds>(
        setting_age + running_time_at_start_ - found->second.running_time + kCheckpointInterval);
    if ((!is_clock_behind && !has_clock_gone_back) || calendar_age <= get_calendar_age(record))
      continue;
    raise_age(record, {.calendar_age = calendar_age});
    has_raised = true;
  }
  return has_raised;
}

void RecordAges::erase_age(Fingerprint fingerprint) {
  const auto found = timestamps_.find(fingerprint);
  if (found == timestamps_.end()) return;
  running_time_sum_ -= found->second.running_time;
  timestamps_.erase(found);
  mark_dirty(fingerprint);
}

void RecordAges::mark_unconfirmed(Fingerprint fingerprint) {
  const auto found = timestamps_.find(fingerprint);
  if (found == timestamps_.end()) return;
  found->second.is_unconfirmed = true;
  mark_dirty(fingerprint);
}

bool RecordAges::confirm_record(Fingerprint fingerprint) {
  const auto found = timestamps_.find(fingerprint);
  if (found == timestamps_.end() || !std::exchange(found->second.is_unconfirmed, false))
    return false;
  // This needs no sync of its own: after a power loss, a pole confirms the record again.
  if (is_persistent_) write_timestamp(fingerprint);
  return true;
}

Age RecordAges::get_age(Fingerprint fingerprint) const {
  const auto found = timestamps_.find(fingerprint);
  return found == timestamps_.end() ? 0ms : get_running_time() - found->second.running_time;
}

std::chrono::seconds RecordAges::get_wall_clock_age(Fingerprint fingerprint) const {
  const auto found = timestamps_.find(fingerprint);
  return found == timestamps_.end() ? 0s : environment_.read_wall_clock() - found->second.wall_time;
}

Age RecordAges::get_calendar_age(Fingerprint fingerprint) const {
  const AgeReport report = get_report(fingerprint);
  return std::max<Age>(report.age, report.calendar_age);
}

AgeReport RecordAges::get_report(Fingerprint fingerprint) const {
  const Age age = get_age(fingerprint);
  const std::chrono::seconds wall_clock_age = get_wall_clock_age(fingerprint);
  return {age, wall_clock_age > age + kCalendarAgeTolerance ? wall_clock_age : 0s};
}

Age RecordAges::get_mean_age() const {
  return timestamps_.empty() ? 0ms
                             : get_running_time() - running_time_sum_ / std::ssize(timestamps_);
}

void RecordAges::mark_dirty(Fingerprint fingerprint) {
  if (!is_persistent_) return;
  dirty_fingerprints_.insert(fingerprint);
  save_checkpoint();
}

void RecordAges::write_timestamp(Fingerprint fingerprint) {
  const std::string key = make_storage_key(kTimestampPrefix, fingerprint);
  const auto found = timestamps_.find(fingerprint);
  if (found == timestamps_.end()) return environment_.storage.erase_value(key);
  const Timestamp& timestamp = found->second;
  // A third field that is not 0 marks an unconfirmed record.
  environment_.storage.write_value(
      key, timestamp.is_unconfirmed
               ? encode_durations(timestamp.running_time, timestamp.wall_time, 1s)
               : encode_durations(timestamp.running_time, timestamp.wall_time));
}

void RecordAges::flush_changes() {
  flush_timer_.start_after(kCheckpointInterval);
  write_running_time();
  for (const Fingerprint fingerprint : dirty_fingerprints_) write_timestamp(fingerprint);
  environment_.storage.sync_writes(
      [this, flushed = std::exchange(dirty_fingerprints_, {})](const Result<>& result) {
        if (!result) dirty_fingerprints_.insert(flushed.begin(), flushed.end());
      });
}

}  // namespace ridgecast::directory
