#include "audience/session_reports.hpp"

#include <cmath>

#include "base/wire.hpp"

namespace ridgecast::audience {
namespace {

/// A new session is reported once it is known whether it has started in time.
constexpr Duration kFirstReportDelay = 2100ms;
/// The time that a report may be late before its session stops counting.
constexpr Duration kReportTolerance = 500ms;
constexpr std::size_t kMaxPhoneCount = 4096;
/// Bounds what one report adds to the sum of the rates.
constexpr std::uint64_t kMaxReportedKbps = 100'000;
constexpr std::uint8_t kEndedFlag = 4;

void write_sample(ByteWriter<Bytes>& writer, const SessionSample& sample, bool has_ended) {
  using player::SessionOutcome;
  const SessionOutcome& outcome = sample.outcome;
  writer.write_integer<std::uint8_t>((outcome.has_started ? SessionOutcome::kStartedFlag : 0) |
                                     (outcome.was_refused ? SessionOutcome::kRefusedFlag : 0) |
                                     (has_ended ? kEndedFlag : 0));
  writer.write_integer(static_cast<std::uint32_t>(sample.stage));
  for (const double time : {outcome.startup_time, outcome.watched_time, outcome.frozen_time,
                            1000 * to_seconds(sample.max_live_delay)})
    writer.write_var_number(std::llround(std::clamp<double>(time, 0, UINT32_MAX)));
  writer.write_var_number(sample.kbps);
}

}  // namespace

Bytes encode_session_report(const SessionReport& report) {
  Bytes body;
  ByteWriter writer(body);
  if (report.running) write_sample(writer, *report.running, /*has_ended=*/false);
  for (const SessionSample& sample : report.ended) write_sample(writer, sample, /*has_ended=*/true);
  return body;
}

std::optional<SessionReport> decode_session_report(ByteSpan body) {
  using player::SessionOutcome;
  ByteReader reader(body);
  const auto read_time = [&] {
    return static_cast<std::uint32_t>(
        std::min<std::uint64_t>(reader.read_var_number(), UINT32_MAX));
  };
  SessionReport report;
  while (reader.has_more()) {
    const auto flags = reader.read_integer<std::uint8_t>();
    SessionSample sample{.stage = StageId{reader.read_integer<std::uint32_t>()}};
    sample.outcome.startup_time = read_time();
    sample.outcome.watched_time = read_time();
    sample.outcome.frozen_time = read_time();
    sample.outcome.has_started = (flags & SessionOutcome::kStartedFlag) != 0;
    sample.outcome.was_refused = (flags & SessionOutcome::kRefusedFlag) != 0;
    sample.max_live_delay = std::chrono::milliseconds(read_time());
    sample.kbps = std::min(reader.read_var_number(), kMaxReportedKbps);
    if ((flags & kEndedFlag) == 0) {
      if (std::exchange(report.running, sample)) return std::nullopt;
    } else {
      if (report.ended.size() == player::SessionMeter::kMaxEndedCount) return std::nullopt;
      report.ended.push_back(sample);
    }
  }
  if (!reader.is_complete()) return std::nullopt;
  return report;
}

SessionReporter::SessionReporter(Scheduler& scheduler, AudienceLedger& ledger, MessageLink& link,
                                 NeighborView& neighbors)
    : scheduler_(scheduler), ledger_(ledger), link_(link), neighbors_(neighbors) {
  ledger.set_observer(*this);
}

void SessionReporter::on_member_added() {
  timer_.start_no_later_than(scheduler_.now() + kFirstReportDelay);
}

void SessionReporter::on_session_ended(const SessionSample& sample) {
  ended_.push_back(sample);
  // A viewer who changes videos then needs only one report for both sessions.
  timer_.start_no_later_than(scheduler_.now() + kFirstReportDelay);
}

void SessionReporter::send_report() {
  const SessionReport report{ledger_.sample_newest_session(), {ended_.begin(), ended_.end()}};
  if (report.running || !report.ended.empty()) {
    if (const std::optional<Neighbor> pole = neighbors_.find_pole()) {
      link_.send_message(*pole, MessageType::session_report, encode_session_report(report));
      ended_.clear();
    }
  }
  // find_pole() transmits, so ended sessions with no pole wait for the next session.
  if (ledger_.has_members()) timer_.start_after(kSessionReportInterval);
}

SessionReportReceiver::SessionReportReceiver(Environment& environment, AudienceLedger& ledger,
                                             MessageLink& link)
    : environment_(environment), ledger_(ledger) {
  link.set_handler(MessageType::session_report,
                   std::bind_front(&SessionReportReceiver::on_report, this));
}

void SessionReportReceiver::on_report(Neighbor sender, ByteSpan body) {
  const std::optional<SessionReport> report = decode_session_report(body);
  if (!report) return environment_.counters.increment("drop.malformed_session_report");
  const std::uint64_t client_key = hash_value(sender);
  for (const SessionSample& sample : report->ended) ledger_.add_ended_session(client_key, sample);
  phones_.erase(sender);
  if (!report->running) return;
  if (phones_.size() >= kMaxPhoneCount)
    return environment_.counters.increment("drop.session_report_table_full");
  Phone& phone = phones_[sender];
  phone.client_key = client_key;
  phone.sample = *report->running;
  phone.expires_at = environment_.now() + kSessionReportInterval + kReportTolerance;
  ledger_.add_member(phone);
  timer_.start_no_later_than(phone.expires_at);
}

void SessionReportReceiver::erase_expired_phones() {
  const TimePoint now = environment_.now();
  std::erase_if(phones_, [&](const auto& item) { return item.second.expires_at <= now; });
  if (!phones_.empty()) timer_.start_after(kReportTolerance);
}

}  // namespace ridgecast::audience
