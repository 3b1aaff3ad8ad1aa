#include "gateway/copy_routes.hpp"

#include <fmt/format.h>

#include "gateway/responses.hpp"
#include "media/format/signed_mp4.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::uint16_t kChunkSize = 16 << 10;

}  // namespace

class CopyRoutes::Session final : public http::WebSocketSession {
 public:
  Session(CopyRoutes& routes, http::WebSocket& socket) : routes_(routes), socket_(socket) {
    ++routes_.session_count_;
  }
  ~Session() override {
    --routes_.session_count_;
    routes_.phones_->remove_phone(this);
  }

  void on_message_received(ByteSpan message, bool /*is_text*/) override {
    routes_.phones_->on_message(this,
                                {std::bind_front(&Session::send_message, this), kChunkSize,
                                 /*is_reliable=*/true, media::extract_signed_content},
                                message);
  }
  std::optional<Duration> get_silence_timeout() const override {
    return offer_delay_ + sharing::PhoneCopies::kOfferGracePeriod;
  }

 private:
  void send_message(const sharing::Message& message) {
    if (const auto* reply = std::get_if<sharing::OfferReply>(&message))
      offer_delay_ = reply->next_offer_delay_s * 1s;
    socket_.send_message({.prefix = sharing::encode_message(message)});
  }

  CopyRoutes& routes_;
  http::WebSocket& socket_;
  Duration offer_delay_{};
};

void CopyRoutes::open_session(http::Exchange& exchange) {
  if (phones_ == nullptr)
    return send_error(exchange, {ErrorCode::not_found, "a phone's gateway takes no uploads"});
  if (session_count_ >= max_session_count_) {
    return send_error(exchange,
                      {ErrorCode::quota_exceeded,
                       fmt::format("{} pages already share with this pole", session_count_)});
  }
  exchange.accept_websocket(
      sharing::kChunkHeaderSize + kChunkSize,
      [this](http::WebSocket& socket) { return std::make_unique<Session>(*this, socket); });
}

}  // namespace ridgecast::gateway
