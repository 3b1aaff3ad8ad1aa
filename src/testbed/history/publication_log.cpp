#include "testbed/history/publication_log.hpp"

namespace ridgecast::testbed {
namespace {

/// An acknowledgement that arrives this soon after a wipe may have been signed before it.
constexpr Duration kAcknowledgementTransitTime = 1s;

}  // namespace

unsigned PublishedSegment::count_acknowledged_layers(Duration time) const {
  unsigned count = 0;
  while (count < layers.size() && layers[count].acknowledged_at <= time) ++count;
  return count;
}

std::vector<NodeIndex> PublishedSegment::list_custodians(unsigned layer, const SiteState& site,
                                                         Duration time) const {
  std::vector<NodeIndex> custodians;
  for (const auto& [node, acknowledged_at] : layers[layer].acknowledgements) {
    const Interval storage_period{acknowledged_at - kAcknowledgementTransitTime, time};
    if (!site.has_fault(node, storage_period, FaultAction::wipe)) custodians.push_back(node);
  }
  return custodians;
}

unsigned PublishedSegment::count_promised_layers(const std::vector<NodeIndex>& reachable_relays,
                                                 const SiteState& site, Interval period) const {
  const auto is_reachable = [&](NodeIndex custodian) {
    return std::ranges::binary_search(reachable_relays, custodian);
  };
  const unsigned acknowledged_count = count_acknowledged_layers(period.start);
  unsigned count = 0;
  while (count < acknowledged_count &&
         std::ranges::any_of(list_custodians(count, site, period.end), is_reachable)) {
    ++count;
  }
  return count;
}

bool PublicationLog::is_relevant(const Event& event) {
  return std::holds_alternative<NodeStarted>(event.data) ||
         std::holds_alternative<StreamPublished>(event.data) ||
         std::holds_alternative<SegmentPublished>(event.data) ||
         std::holds_alternative<PartPublished>(event.data) ||
         std::holds_alternative<CustodyAcknowledged>(event.data);
}

void PublicationLog::add_event(const Event& event) {
  if (const auto* started = std::get_if<NodeStarted>(&event.data)) {
    nodes_by_key_id_[started->key_id] = event.node;
  } else if (const auto* stream = std::get_if<StreamPublished>(&event.data)) {
    streams_.emplace(stream->stream, PublishedStream{*stream, event.node});
  } else if (const auto* segment = std::get_if<SegmentPublished>(&event.data)) {
    add_segment(*segment);
  } else if (const auto* part = std::get_if<PartPublished>(&event.data)) {
    parts_.emplace(*part, *part);
  } else if (const auto* acknowledgement = std::get_if<CustodyAcknowledged>(&event.data)) {
    add_acknowledgement(event.time, *acknowledgement);
  }
}

void PublicationLog::add_segment(const SegmentPublished& published) {
  PublishedSegment segment{published.submitted_at, published.length, {}, published.thinned_digest};
  for (std::size_t layer = 0; layer < published.digests.size(); ++layer) {
    segment.layers.push_back({published.digests[layer], published.sizes.at(layer)});
  }
  streams_[published.stream].segments.emplace(published.segment, std::move(segment));
}

void PublicationLog::add_acknowledgement(Duration time,
                                         const CustodyAcknowledged& acknowledgement) {
  const auto custodian = nodes_by_key_id_.find(acknowledgement.custodian_key_id);
  if (custodian == nodes_by_key_id_.end() || find_segment(acknowledgement) == nullptr) return;
  auto& layers = streams_[acknowledgement.stream].segments[acknowledgement.segment].layers;
  if (acknowledgement.layer >= layers.size()) return;
  PublishedLayer& layer = layers[acknowledgement.layer];
  layer.acknowledgements[custodian->second] = time;
  if (layer.acknowledgements.size() >= kRequiredCopyCount) {
    layer.acknowledged_at = std::min(layer.acknowledged_at, time);
  }
}

const PublishedStream* PublicationLog::find_stream(std::uint64_t stream) const {
  const auto found = streams_.find(stream);
  return found == streams_.end() ? nullptr : &found->second;
}

const PartPublished* PublicationLog::find_part(const PartReference& reference) const {
  const auto found = parts_.find(reference);
  return found == parts_.end() ? nullptr : &found->second;
}

const PublishedSegment* PublicationLog::find_segment(SegmentReference reference) const {
  const PublishedStream* stream = find_stream(reference.stream);
  if (stream == nullptr) return nullptr;
  const auto found = stream->segments.find(reference.segment);
  return found == stream->segments.end() ? nullptr : &found->second;
}

}  // namespace ridgecast::testbed
