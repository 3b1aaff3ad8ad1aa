#include "testbed/workload/traffic_auditor.hpp"

#include <atomic>
#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "base/checksum.hpp"
#include "testbed/workload/reply_frame.hpp"

namespace ridgecast::testbed {

/// The bytes that were first sent under each name. Their sender can only be the publisher.
class PacketRegistry {
 public:
  bool matches_first_packet(ByteSpan name, const Buffer& packet) {
    const std::uint64_t digest = truncate_digest(packet.get_digest());
    std::atomic<std::uint64_t>& recent = recent_matches_[digest % recent_matches_.size()];
    if (recent.load(std::memory_order_relaxed) == digest) return true;
    const std::size_t name_hash = std::hash<std::string_view>()(to_string_view(name));
    Shard& shard = shards_[name_hash % shards_.size()];
    const std::lock_guard lock(shard.mutex);
    if (shard.digests.try_emplace(name_hash, digest).first->second != digest) return false;
    recent.store(digest, std::memory_order_relaxed);
    return true;
  }

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    boost::unordered_flat_map<std::size_t, std::uint64_t> digests;
  };
  std::array<Shard, 256> shards_;
  /// A direct-mapped cache of the digests of matching packets, which needs no lock.
  std::array<std::atomic<std::uint64_t>, 1 << 15> recent_matches_{};
};

class UplinkMeter {
 public:
  void add_packet(const Buffer& packet) {
    const std::lock_guard lock(mutex_);
    usage_.data_bytes += packet.size();
    if (!digests_.insert(truncate_digest(packet.get_digest())).second)
      usage_.duplicate_bytes += packet.size();
  }
  UplinkUsage get_usage() const { return usage_; }

 private:
  std::mutex mutex_;
  boost::unordered_flat_set<std::uint64_t> digests_;
  UplinkUsage usage_;
};

/// One node's traffic in the sampled blocks.
struct NodeTraffic {
  std::map<std::pair<BlockReference, std::optional<NodeIndex>>, std::vector<Duration>> reply_times;
  std::map<BlockReference, std::bitset<256>> received_symbols;
};

struct TrafficAuditor::State {
  Duration duration{};
  std::optional<NodeIndex> uplink_pole;
  /// Absent for a phone that watches nothing.
  std::vector<std::optional<NodeTraffic>> nodes;
  PacketRegistry packets;
  UplinkMeter uplink;
};

TrafficAuditor::TrafficAuditor(const SitePlan& plan)
    : state_(new State{plan.settings.duration, plan.uplink_pole}) {
  for (const PlannedNode& node : plan.nodes) {
    const bool is_idle = node.role == DeviceRole::phone && plan.get_group(node).choices.empty();
    state_->nodes.push_back(is_idle ? std::nullopt : std::optional(NodeTraffic()));
  }
}

TrafficAuditor::~TrafficAuditor() = default;

void TrafficAuditor::on_frame_sent(const FrameTransmission& transmission, const Frame& frame,
                                   EventSink& sink) {
  const ByteSpan name = find_segment_packet_name(frame);
  if (!name.empty() && !state_->packets.matches_first_packet(name, frame.fragment)) {
    const std::string uri = ndn::Name::decode_value(name).value_or(ndn::Name()).to_uri();
    sink.record_event({transmission.time, transmission.sender, AlteredDataSent{uri}});
  }
  if (transmission.time >= state_->duration) return;
  if (transmission.is_uplink && classify_frame(frame) == TrafficClass::data &&
      !frame.fragment.empty()) {
    state_->uplink.add_packet(frame.fragment);
  }
  std::optional<NodeTraffic>& traffic = state_->nodes[transmission.sender];
  const std::optional<SampledReply> reply = find_sampled_reply(frame);
  if (!traffic || !reply) return;
  traffic->reply_times[{reply->block, transmission.destination}].push_back(transmission.time);
}

void TrafficAuditor::on_frame_delivered(Duration time, NodeIndex /*sender*/, NodeIndex receiver,
                                        const Frame& frame, EventSink& sink) {
  const std::optional<SampledReply> reply = find_sampled_reply(frame);
  if (!reply || time >= state_->duration || !state_->nodes[receiver]) return;
  std::bitset<256>& symbols = state_->nodes[receiver]->received_symbols[reply->block];
  if (symbols.test(reply->symbol)) return;
  if (symbols.set(reply->symbol).count() == reply->required_symbol_count) {
    sink.record_event({time, receiver, BlockReceived{reply->block}});
  }
}

void TrafficAuditor::finish_run(EventSink& sink) {
  for (NodeIndex node = 0; node < state_->nodes.size(); ++node) {
    if (!state_->nodes[node]) continue;
    for (const auto& [key, times] : state_->nodes[node]->reply_times) {
      sink.record_event({times.back(), node, RepliesSent{key.first, key.second, times}});
    }
  }
  if (state_->uplink_pole) {
    sink.record_event({state_->duration, *state_->uplink_pole, state_->uplink.get_usage()});
  }
}

}  // namespace ridgecast::testbed
