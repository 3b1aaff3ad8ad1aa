#include "sharing/copy_server.hpp"

namespace ridgecast::sharing {
namespace {

/// A new viewer's buffer fills with this much video at once.
constexpr unsigned kUploadBurstSeconds = 8;

}  // namespace

CopyServer::CopyServer(Environment& environment, const CopyStore& store, std::uint32_t max_kbps,
                       MessageSender send_to_pole)
    : environment_(environment),
      store_(store),
      send_to_pole_(std::move(send_to_pole)),
      upload_budget_(std::max(from_seconds(8.0 / max_kbps), Duration(1)),
                     max_kbps / 8 * kUploadBurstSeconds),
      offer_timer_(environment.scheduler, [this] { send_offer(); }) {}

void CopyServer::start_offers(std::optional<Duration> first_delay) {
  if (offer_timer_.is_running()) return;
  offer_timer_.start_after(
      first_delay ? *first_delay
                  : environment_.random.draw_duration(kMinOfferInterval, 3 * kMinOfferInterval));
}

void CopyServer::send_offer() {
  offer_timer_.start_after(kMinOfferInterval);
  upload_.reset();
  copy_ = Bytes();
  CopyRanges ranges = store_.list_copies();
  if (ranges.empty()) return;
  ranges.resize(std::min(ranges.size(), kMaxRangeCount));
  send_to_pole_(CopyOffer{std::move(ranges)});
}

void CopyServer::on_pole_message(ByteSpan bytes) {
  const std::optional<Message> message = decode_message(bytes);
  if (!message) return environment_.counters.increment("drop.malformed_copy_message");
  if (const auto* request = std::get_if<ReadRequest>(&*message)) return on_read(*request);
  if (const auto* reply = std::get_if<OfferReply>(&*message)) {
    offer_timer_.start_after(
        std::clamp<Duration>(reply->next_offer_delay_s * 1s, kMinOfferInterval, kMaxOfferInterval));
  }
}

void CopyServer::on_read(const ReadRequest& request) {
  if (const std::pair upload(request.upload_id, request.key); upload_ != upload) {
    upload_ = upload;
    copy_ = store_.read_copy(request.key, request.layer_count);
  }
  if (copy_.empty() || upload_budget_.get_token_count(environment_.now()) <= 0) {
    return send_to_pole_(CopyChunk{.upload_id = request.upload_id});
  }
  for (const std::uint16_t index : request.chunk_indices) {
    const std::size_t offset = std::size_t{index} * request.chunk_size;
    if (offset >= copy_.size()) continue;
    const std::size_t size = std::min<std::size_t>(request.chunk_size, copy_.size() - offset);
    upload_budget_.consume_tokens(std::max(1.0, static_cast<double>(size) / 1000),
                                  environment_.now());
    send_to_pole_(CopyChunk{request.upload_id, static_cast<std::uint32_t>(copy_.size()), index,
                            ByteSpan(copy_).subspan(offset, size)});
  }
}

}  // namespace ridgecast::sharing
