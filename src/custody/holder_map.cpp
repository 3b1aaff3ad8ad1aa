#include "custody/holder_map.hpp"

#include <boost/crc.hpp>

#include "routing/jitter.hpp"

namespace ridgecast::custody {
namespace {

enum class MessageKind : std::uint8_t { advertisements, digest };

constexpr std::size_t kMaxMessageSize = 900;
/// Advertisements that arrive within this time share a frame.
constexpr Duration kBroadcastDelay = 400ms;
/// A pole sends nothing that this many neighbours have just sent.
constexpr unsigned kRedundancyCount = 2;
/// The interval doubles from the first to the second while the neighbours agree.
constexpr Duration kMinDigestInterval = 4s;
constexpr Duration kMaxDigestInterval = 128s;

std::size_t get_bucket_index(NodeId pole, std::size_t bucket_count) {
  return static_cast<std::uint64_t>(pole) % bucket_count;
}

std::uint16_t compute_checksum(ByteSpan bytes) {
  boost::crc_16_type checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

Bytes encode_advertisement(NodeId pole, std::uint32_t sequence, std::span<const HeldRange> ranges) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_integer(pole);
  writer.write_integer(sequence);
  writer.write_integer<std::uint8_t>(ranges.size());
  for (const HeldRange& range : ranges) {
    writer.write_integer<std::uint8_t>(range.is_distant);
    writer.write_integer(range.first.origin);
    for (const PublishedPosition& position : {range.first, range.last}) {
      writer.write_integer(position.version);
      writer.write_integer(position.segment);
    }
  }
  return bytes;
}

HeldRange read_held_range(ByteReader& reader) {
  HeldRange range{.is_distant = reader.read_integer<std::uint8_t>() != 0};
  const auto origin = reader.read_integer<NodeId>();
  for (PublishedPosition* position : {&range.first, &range.last})
    *position = {origin, reader.read_integer<std::uint64_t>(),
                 reader.read_integer<SegmentNumber>()};
  return range;
}

}  // namespace

HolderMap::HolderMap(const CustodyContext& context)
    : context_(context),
      random_(static_cast<std::uint64_t>(context.identity.get_id())),
      digest_interval_(kMaxDigestInterval),
      broadcast_timer_(context.environment.scheduler, [this] { broadcast_advertisements(); }),
      digest_timer_(context.environment.scheduler, [this] { broadcast_digest(); }) {
  context.holders.set_advertisement_handler([this](NodeId, ByteSpan body) { on_message(body); });
  context.holders.list_advertised_holders = [this](PublishedPosition position) {
    std::vector<NodeId> poles = list_holders(position, /*is_distant=*/false);
    std::ranges::copy(list_holders(position, /*is_distant=*/true), std::back_inserter(poles));
    return poles;
  };
}

void HolderMap::set_local_ranges(std::vector<HeldRange> ranges) {
  local_ranges_ = std::move(ranges);
  const auto found = advertisements_.find(context_.identity.get_id());
  if (found == advertisements_.end() ? local_ranges_->empty()
                                     : found->second.ranges == local_ranges_)
    return;
  advertise_local_ranges(found == advertisements_.end() ? 1 : found->second.sequence + 1);
}

std::vector<NodeId> HolderMap::list_holders(PublishedPosition position, bool is_distant) const {
  std::vector<NodeId> poles;
  const auto found = poles_by_origin_.find(position.origin);
  if (found == poles_by_origin_.end()) return poles;
  for (const NodeId pole : found->second) {
    const bool is_held =
        std::ranges::any_of(advertisements_.at(pole).ranges, [&](const HeldRange& range) {
          return range.is_distant == is_distant && range.first <= position &&
                 position <= range.last;
        });
    if (is_held && pole != context_.identity.get_id()) poles.push_back(pole);
  }
  return poles;
}

void HolderMap::advertise_local_ranges(std::uint32_t sequence) {
  const NodeId pole = context_.identity.get_id();
  replace_advertisement(
      pole, {sequence, *local_ranges_, encode_advertisement(pole, sequence, *local_ranges_)});
}

void HolderMap::on_message(ByteSpan body) {
  ByteReader reader(body);
  if (reader.read_integer<MessageKind>() == MessageKind::digest) {
    Digest digest;
    for (std::uint16_t& checksum : digest) checksum = reader.read_integer<std::uint16_t>();
    if (reader.is_complete()) on_digest(digest);
    return;
  }
  while (reader.has_more()) {
    const auto pole = reader.read_integer<NodeId>();
    Advertisement advertisement{reader.read_integer<std::uint32_t>()};
    advertisement.ranges.resize(reader.read_integer<std::uint8_t>());
    for (HeldRange& range : advertisement.ranges) range = read_held_range(reader);
    if (!reader.is_valid() || advertisement.ranges.size() > kMaxRangeCount)
      return context_.environment.counters.increment("drop.advertisement_malformed");
    advertisement.encoding =
        encode_advertisement(pole, advertisement.sequence, advertisement.ranges);
    on_advertisement(pole, std::move(advertisement));
  }
}

void HolderMap::on_digest(const Digest& digest) {
  if (digest == digest_) {
    ++equal_digest_count_;
    return;
  }
  for (const auto& [pole, advertisement] : advertisements_) {
    const std::size_t index = get_bucket_index(pole, kBucketCount);
    if (digest[index] != digest_[index]) schedule_broadcast(pole);
  }
  hasten_digest();
}

void HolderMap::on_advertisement(NodeId pole, Advertisement advertisement) {
  const auto found = advertisements_.find(pole);
  if (found != advertisements_.end()) {
    const Advertisement& known = found->second;
    if (advertisement.encoding == known.encoding) {
      const auto queued = queue_.find(pole);
      if (queued != queue_.end() && ++queued->second >= kRedundancyCount) queue_.erase(queued);
      return;
    }
    // A pole that has restarted can use a sequence number twice.
    const auto lead = static_cast<std::int32_t>(advertisement.sequence - known.sequence);
    if (lead < 0 || (lead == 0 && advertisement.encoding < known.encoding))
      return schedule_broadcast(pole);
  } else if (advertisements_.size() >= kMaxPoleCount) {
    return context_.environment.counters.increment("drop.advertisement_table_full");
  }
  if (pole == context_.identity.get_id() && local_ranges_ && advertisement.ranges != local_ranges_)
    return advertise_local_ranges(advertisement.sequence + 1);
  replace_advertisement(pole, std::move(advertisement));
}

void HolderMap::replace_advertisement(NodeId pole, Advertisement advertisement) {
  Advertisement& stored = advertisements_[pole];
  for (const HeldRange& range : stored.ranges) {
    std::set<NodeId>& poles = poles_by_origin_[range.first.origin];
    poles.erase(pole);
    if (poles.empty()) poles_by_origin_.erase(range.first.origin);
  }
  // The checksum of no bytes is 0.
  digest_[get_bucket_index(pole, kBucketCount)] ^=
      compute_checksum(stored.encoding) ^ compute_checksum(advertisement.encoding);
  stored = std::move(advertisement);
  for (const HeldRange& range : stored.ranges) poles_by_origin_[range.first.origin].insert(pole);
  queue_.erase(pole);
  schedule_broadcast(pole);
  hasten_digest();
}

void HolderMap::schedule_broadcast(NodeId pole) {
  queue_.try_emplace(pole, 0);
  if (broadcast_timer_.is_running()) return;
  broadcast_timer_.start_after(random_.draw_duration(kBroadcastDelay / 2, 3 * kBroadcastDelay / 2));
}

void HolderMap::broadcast_advertisements() {
  if (queue_.empty()) return;
  Bytes body{static_cast<std::uint8_t>(MessageKind::advertisements)};
  auto end = queue_.begin();
  for (; end != queue_.end(); ++end) {
    const Bytes& encoding = advertisements_.at(end->first).encoding;
    if (body.size() + encoding.size() > kMaxMessageSize) break;
    ByteWriter(body).write_bytes(encoding);
  }
  const bool is_sent = context_.holders.broadcast_advertisement(body);
  if (is_sent) {
    context_.environment.counters.increment("custody.advertisements");
    queue_.erase(queue_.begin(), end);
  }
  if (queue_.empty()) return;
  broadcast_timer_.start_after(
      routing::add_jitter(random_, is_sent ? kBroadcastDelay : kMinDigestInterval));
}

void HolderMap::hasten_digest() {
  if (std::exchange(digest_interval_, kMinDigestInterval) == kMinDigestInterval) return;
  equal_digest_count_ = 0;
  digest_timer_.start_no_later_than(context_.environment.now() +
                                    routing::add_jitter(random_, kMinDigestInterval));
}

void HolderMap::broadcast_digest() {
  digest_interval_ = std::min(2 * digest_interval_, kMaxDigestInterval);
  digest_timer_.start_after(routing::add_jitter(random_, digest_interval_));
  // The queued advertisements explain a difference.
  if (std::exchange(equal_digest_count_, 0) >= kRedundancyCount || !queue_.empty()) return;
  Bytes body{static_cast<std::uint8_t>(MessageKind::digest)};
  for (const std::uint16_t checksum : digest_) ByteWriter(body).write_integer(checksum);
  if (context_.holders.broadcast_advertisement(body))
    context_.environment.counters.increment("custody.advertisement_digests");
}

}  // namespace ridgecast::custody
