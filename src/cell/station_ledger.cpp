#include "cell/station_ledger.hpp"

#include "cell/tuning.hpp"
#include "link/site_limits.hpp"

namespace ridgecast::cell {
namespace {

/// A report is a broadcast, which a link loses up to 40% of the time.
constexpr unsigned kReportRepeatCount = 3;
constexpr std::size_t kMaxChangeEntryCount = 64;
/// With a report every second or two, a full pole lists all its viewers within the memory time.
constexpr std::size_t kRefreshEntryCount = 12;

}  // namespace

StationLedger::Station* StationLedger::acquire_station(LinkAddress address) {
  const StationTag tag = compute_station_tag(address);
  if (stations_.size() >= kMaxPhoneCount && !stations_.contains(tag)) return nullptr;
  Station& station = stations_[tag];
  station.address = address;
  return &station;
}

const StationLedger::Station* StationLedger::find_station(LinkAddress address) const {
  const auto found = stations_.find(compute_station_tag(address));
  return found != stations_.end() ? &found->second : nullptr;
}

void StationLedger::record_association(LinkAddress address, TimePoint now) {
  Station* station = acquire_station(address);
  if (station == nullptr) return;
  station->associated_at = now;
  station->departed_at.reset();
  station->request_count = 0;
  const StationTag tag = compute_station_tag(address);
  if (const auto remote = remote_stations_.find(tag); remote != remote_stations_.end())
    station->previous_pole = remote->second.pole;
  if (station->previous_pole) roams_.record_event(now);
  arrivals_[tag] = now;
  station->repeat_count = kReportRepeatCount;
}

void StationLedger::record_departure(LinkAddress address, TimePoint now) {
  if (Station* station = acquire_station(address)) station->departed_at = now;
  arrivals_.erase(compute_station_tag(address));
}

void StationLedger::record_page(LinkAddress address) {
  const StationTag tag = compute_station_tag(address);
  arrivals_.erase(tag);
  if (const auto found = stations_.find(tag); found != stations_.end())
    found->second.has_page = true;
}

void StationLedger::record_admission(LinkAddress address, TimePoint now) {
  Station* station = acquire_station(address);
  if (station == nullptr) return;
  if (now >= station->admitted_until) station->repeat_count = kReportRepeatCount;
  station->admitted_until = now + kTuning.viewer_timeout;
}

bool StationLedger::try_record_disassociation(LinkAddress address, TimePoint now, bool may_repeat) {
  const StationTag tag = compute_station_tag(address);
  if (disassociations_.size() >= kMaxRemoteCount && !disassociations_.contains(tag)) return false;
  Disassociations& times = disassociations_[tag];
  if (now < (may_repeat ? times.previous : times.latest) + kTuning.memory_time) return false;
  times = {now, times.latest};
  return true;
}

unsigned StationLedger::count_disassociations(LinkAddress address, TimePoint now) const {
  const auto found = disassociations_.find(compute_station_tag(address));
  if (found == disassociations_.end()) return 0;
  return (now < found->second.latest + kTuning.disassociation_interval ? 1 : 0) +
         (now < found->second.previous + kTuning.disassociation_interval ? 1 : 0);
}

void StationLedger::record_move_request(LinkAddress address, TimePoint now) {
  if (Station* station = acquire_station(address))
    station->next_request_at = now + station->request_count++ * kTuning.request_backoff;
}

bool StationLedger::is_move_request_due(LinkAddress address, TimePoint now) const {
  const Station* station = find_station(address);
  return station == nullptr || now >= station->next_request_at;
}

std::vector<CellReport::Station> StationLedger::take_report_entries(TimePoint now) {
  std::erase_if(stations_, [&](const auto& item) {
    return item.second.departed_at && now >= *item.second.departed_at + kTuning.memory_time;
  });
  boost::unordered::erase_if(remote_stations_,
                             [&](const auto& item) { return now >= item.second.expiry; });
  boost::unordered::erase_if(disassociations_, [&](const auto& item) {
    return now >= item.second.latest + kTuning.disassociation_interval;
  });
  std::vector<CellReport::Station> entries;
  std::size_t change_count = 0;
  auto item = stations_.upper_bound(cursor_);
  for (std::size_t index = 0; index < stations_.size(); ++index, ++item) {
    if (item == stations_.end()) item = stations_.begin();
    auto& [tag, station] = *item;
    const bool is_admitted = now < station.admitted_until;
    const bool is_change = station.repeat_count > 0 && change_count < kMaxChangeEntryCount;
    const bool is_refresh = is_admitted && entries.size() - change_count < kRefreshEntryCount;
    if (station.departed_at || (!is_change && !is_refresh)) continue;
    if (is_change) {
      --station.repeat_count;
      ++change_count;
    } else {
      cursor_ = tag;
    }
    const bool has_age = station.associated_at != TimePoint::min();
    entries.push_back(
        {tag, is_admitted, has_age ? std::optional(now - station.associated_at) : std::nullopt});
  }
  return entries;
}

std::vector<LinkAddress> StationLedger::record_report(const CellReport& report, TimePoint now) {
  std::vector<LinkAddress> departures;
  for (const CellReport::Station& entry : report.stations) {
    if (remote_stations_.size() < kMaxRemoteCount || remote_stations_.contains(entry.tag)) {
      RemoteStation& remote = remote_stations_[entry.tag];
      remote = {report.access_point.address, now + kTuning.memory_time,
                remote.was_admitted || entry.is_admitted};
    }
    const auto found = stations_.find(entry.tag);
    // A phone that has come back since is still here, whatever the neighbour believes.
    if (found != stations_.end() && !found->second.departed_at && entry.age &&
        found->second.associated_at < now - *entry.age)
      departures.push_back(found->second.address);
  }
  return departures;
}

StationLedger::Arrivals StationLedger::count_arrivals(TimePoint now) {
  boost::unordered::erase_if(
      arrivals_, [&](const auto& item) { return now >= item.second + kTuning.viewer_timeout; });
  Arrivals arrivals{arrivals_.size()};
  for (const auto& [tag, time] : arrivals_)
    arrivals.playing_count += was_admitted_nearby(tag, now) ? 1 : 0;
  return arrivals;
}

bool StationLedger::has_associated_since(LinkAddress address, TimePoint time) const {
  const Station* station = find_station(address);
  return station != nullptr && station->associated_at > time;
}

std::optional<TimePoint> StationLedger::find_association_time(LinkAddress address) const {
  if (!has_associated_since(address, TimePoint::min())) return std::nullopt;
  return stations_.at(compute_station_tag(address)).associated_at;
}

bool StationLedger::has_departed(LinkAddress address) const {
  const Station* station = find_station(address);
  return station != nullptr && station->departed_at;
}

bool StationLedger::may_have_page(LinkAddress address) const {
  const Station* station = find_station(address);
  return station != nullptr && (station->has_page || station->previous_pole);
}

bool StationLedger::was_admitted_nearby(StationTag tag, TimePoint now) const {
  const auto found = remote_stations_.find(tag);
  return found != remote_stations_.end() && found->second.was_admitted &&
         now < found->second.expiry;
}

std::optional<LinkAddress> StationLedger::find_previous_pole(LinkAddress address) const {
  const Station* station = find_station(address);
  return station != nullptr ? station->previous_pole : std::nullopt;
}

}  // namespace ridgecast::cell
