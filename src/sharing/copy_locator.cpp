#include "sharing/copy_locator.hpp"

#include <numeric>

namespace ridgecast::sharing {
namespace {

constexpr double kMinIdleRatio = 0.05;

double sum_kbps(const Stream& stream, unsigned layer_count) {
  const auto rates = std::span(stream.layer_kbps)
                         .first(std::min<std::size_t>(layer_count, stream.layer_kbps.size()));
  return std::accumulate(rates.begin(), rates.end(), 0.0);
}

/// A browser can only upload all the layers of its copy. Returns their size for each needed byte.
double compute_upload_ratio(const CopyNeed& need, unsigned copy_layer_count) {
  const double needed_kbps = sum_kbps(need.stream, std::min(copy_layer_count, need.layer_count)) -
                             sum_kbps(need.stream, need.held_layer_count);
  return sum_kbps(need.stream, copy_layer_count) / std::max(needed_kbps, 1.0);
}

}  // namespace

CopyLocator::CopyLocator(Environment& environment, LinkLayer& link, NeighborView& router,
                         Directory& directory, NeighborCopies::LayerCounter count_own_layers,
                         PhoneCopies::SegmentHandler on_upload)
    : link_(link),
      phones_(environment, directory, std::move(on_upload)),
      neighbors_(environment, link, router, std::move(count_own_layers),
                 std::bind_front(&PhoneCopies::count_layers, &phones_)) {
  for (const MessageType type : {MessageType::copy_control, MessageType::copy_chunk}) {
    link.set_handler(type, std::bind_front(&CopyLocator::on_phone_message, this));
  }
}

void CopyLocator::on_phone_message(Neighbor phone, ByteSpan bytes) {
  const auto send_message = [this, phone](const Message& message) {
    link_.send_message(phone, MessageType::copy_control, encode_message(message));
  };
  const std::size_t frame_size = std::min(link_.get_properties(phone.face).mtu, kMaxPacketSize);
  phones_.on_message(
      phone,
      {send_message, static_cast<std::uint16_t>(frame_size - kMessageOverhead - kChunkHeaderSize)},
      bytes);
}

std::optional<CopySource> CopyLocator::request_copy(const CopyNeed& need) {
  const SegmentKey key{need.stream.id, need.segment};
  if (need.may_ask_phones && phones_.is_uploading(key)) return CopySource{};
  std::optional<CopySource> best;
  double lowest_cost = need.route
                           ? need.route->cost * compute_airtime_weight(need.route->next_hop.face)
                           : std::numeric_limits<double>::infinity();
  const auto consider_source = [&](const CopySource& source, double cost, bool is_on_phone) {
    if (source.layer_count <= need.held_layer_count || (is_on_phone && !need.may_ask_phones))
      return;
    if (is_on_phone) cost += compute_upload_cost() * compute_upload_ratio(need, source.layer_count);
    if (cost >= lowest_cost) return;
    best = source;
    lowest_cost = cost;
  };
  consider_source({.layer_count = phones_.count_layers(key)}, 0, /*is_on_phone=*/true);
  if (need.may_ask_neighbors) {
    neighbors_.query_neighbors({key, static_cast<std::uint8_t>(need.held_layer_count)});
    for (const auto& [pole, layer_count, is_on_phone] : neighbors_.list_copies(key)) {
      consider_source({pole, layer_count},
                      pole.link_cost * compute_airtime_weight(pole.neighbor.face), is_on_phone);
    }
  }
  if (best && !best->pole) phones_.start_upload(key, need.held_layer_count, need.layer_count);
  // The next hop answers an ordinary request from its cache, and fetches any further layers.
  const bool is_next_hop =
      best && best->pole && need.route && best->pole->neighbor == need.route->next_hop;
  return is_next_hop && best->layer_count < need.layer_count ? std::nullopt : best;
}

double CopyLocator::compute_airtime_weight(FaceId face) const {
  return 1 / std::max(1 - link_.get_face(face).get_channel().busy_ratio, kMinIdleRatio);
}

double CopyLocator::compute_upload_cost() const {
  for (std::size_t face = 0; face < link_.get_face_count(); ++face) {
    if (!link_.get_properties(face).is_access) continue;
    return link_.get_face(face).get_channel().unicast.frame_seconds * 1e6 *
           compute_airtime_weight(face);
  }
  return 0;
}

}  // namespace ridgecast::sharing
