#include "telemetry/site_layout.hpp"

#include "base/storage_codec.hpp"
#include "telemetry/struct_codec.hpp"

namespace ridgecast::telemetry {
namespace {

/// The placements of this period share one sync.
constexpr Duration kSyncDelay = 3s;

}  // namespace

SiteLayout::SiteLayout(Environment& environment)
    : storage_(environment.storage),
      // A placement that fails to be stored is collected again after the next restart.
      sync_timer_(environment.scheduler, [this] { storage_.sync_writes([](const Result<>&) {}); }) {
  storage_.scan_prefix(kLayoutKeyPrefix,
                       [this](std::string_view /*key*/, const Storage::Value& value) {
                         ByteReader reader = decode_checked_value(value);
                         const auto id = reader.read_integer<NodeId>();
                         Placement placement;
                         read_value(reader, placement);
                         if (reader.is_complete()) placements_[id] = std::move(placement);
                       });
}

SiteLayout::Placement SiteLayout::get_placement(NodeId id) const {
  const auto found = placements_.find(id);
  return found == placements_.end() ? Placement() : found->second;
}

void SiteLayout::set_placement(NodeId id, const Placement& placement) {
  if (get_placement(id) == placement) return;
  placements_[id] = placement;
  Bytes body;
  ByteWriter writer(body);
  writer.write_integer(id);
  write_value(writer, placement);
  storage_.write_value(make_storage_key(kLayoutKeyPrefix, id),
                       encode_checked_value(std::move(body)));
  if (!sync_timer_.is_running()) sync_timer_.start_after(kSyncDelay);
}

void SiteLayout::estimate_placement(NodeId id, const std::string& label,
                                    const std::vector<LinkReport>& links) {
  const std::vector<NodeId> previous_poles = get_placement(id).reference_poles;
  Placement placement{.label = label, .is_pole = false};
  std::int64_t x_sum = 0;
  std::int64_t y_sum = 0;
  for (const LinkReport& link : links) {
    if (std::ranges::count(previous_poles, link.neighbor) > 0) return;
    const std::optional<MapPosition> position = get_placement(link.neighbor).position;
    if (!position) continue;
    placement.reference_poles.push_back(link.neighbor);
    x_sum += position->x;
    y_sum += position->y;
  }
  const std::int64_t pole_count = std::ssize(placement.reference_poles);
  if (pole_count == 0) return;
  placement.position = {static_cast<std::int32_t>(x_sum / pole_count),
                        static_cast<std::int32_t>(y_sum / pole_count)};
  set_placement(id, placement);
}

void SiteLayout::erase_placement(NodeId id) {
  if (placements_.erase(id) > 0) storage_.erase_value(make_storage_key(kLayoutKeyPrefix, id));
}

}  // namespace ridgecast::telemetry
