#include "gateway/page_socket.hpp"

#include <deque>
#include <numeric>

#include "media/format/signed_mp4.hpp"

namespace ridgecast::gateway {
namespace {

constexpr std::size_t kMaxUnconfirmedCount = 16;
/// The pole sends this after a segment, and the page returns it.
constexpr std::string_view kReceipt = R"({"type":"receipt"})";

class PageSocket final : public http::WebSocketSession, PageLink {
 public:
  PageSocket(http::WebSocket& socket, PageService& pages, MediaFiles& media_files,
             sharing::PhoneCopies* phones, const std::optional<cell::Client>& client,
             std::optional<std::size_t> address_hash, bool has_access_radio, bool accepts_slices,
             const std::string& pole_label)
      : socket_(socket),
        media_files_(media_files),
        phones_(phones),
        address_hash_(address_hash),
        needs_receipts_(!client || !has_access_radio),
        accepts_slices_(accepts_slices) {
    session_.emplace(pages, static_cast<PageLink&>(*this), client);
    if (!pole_label.empty())
      queue_text(format_json({{"type", "pole"}, {"name", pole_label}}), /*is_snapshot=*/false);
  }

  ~PageSocket() override {
    session_.reset();
    if (phones_ != nullptr) phones_->remove_phone(this);
  }

  void on_message_received(ByteSpan message, bool is_text) override {
    const std::string_view text(reinterpret_cast<const char*>(message.data()), message.size());
    if (is_text && text != kReceipt) return session_->on_text(text);
    const auto copy_message = is_text ? std::nullopt : sharing::decode_message(message);
    const bool is_reply =
        is_text || (copy_message && std::holds_alternative<sharing::CopyChunk>(*copy_message));
    if (is_reply && expected_reply_count_ > 0) {
      --expected_reply_count_;
    } else if (!session_->admit_message(is_text || copy_message)) {
      return;
    }
    if (is_text) {
      if (!unconfirmed_sizes_.empty()) unconfirmed_sizes_.pop_front();
    } else if (phones_ != nullptr) {
      phones_->on_message(this,
                          {std::bind_front(&PageSocket::send_copy_message, this), kMaxPartSize,
                           /*is_reliable=*/true, media::extract_signed_content},
                          message);
    }
  }

 private:
  void send_text(const std::string& text) override {
    send_urgent_text(text, /*is_snapshot=*/false);
  }

  void send_announcements(const std::string& text) override {
    send_urgent_text(text, /*is_snapshot=*/true);
  }

  void send_urgent_text(const std::string& text, bool is_snapshot) {
    // A change of category would reorder the packets of a segment that is in flight.
    if (socket_.get_outstanding_bytes() == 0) socket_.set_access_category(AccessCategory::video);
    queue_text(text, is_snapshot);
  }

  Result<> send_init_segment(const StreamPtr& stream, bool is_sound_only) override {
    return media_files_.build_init_segment(*stream, is_sound_only).map([&](const http::Body& body) {
      queue_binary(BinaryType::init_segment, body, *body);
    });
  }

  Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse& response,
                                      bool is_sound_only) override {
    const auto fragment =
        !response.slice.is_whole()
            ? media_files_.get_slice_fragment(*response.segment, response.parts, response.slice)
        : response.is_thinned
            ? media_files_.get_thinned_fragment(*response.segment, header.number)
            : media_files_.get_fragment(*response.segment, header.number, is_sound_only);
    if (!fragment) return tl::unexpected(fragment.error());
    const ByteSpan bytes = *fragment->body;
    header.layer_count = fragment->layer_count;
    header.is_thinned = fragment->is_thinned;
    // It is no part of the fragment, which earlier pages may have got without it.
    Bytes manifest_box;
    header.has_manifest = !response.slice.is_whole() && response.whole_manifest;
    if (header.has_manifest)
      media::append_signed_packets(manifest_box, response.whole_manifest->packet);
    header.size = bytes.size() + manifest_box.size();
    socket_.set_access_category(response.category);
    queue_text(encode_pole_message(header));
    for (std::size_t offset = 0; offset < bytes.size(); offset += kMaxPartSize) {
      queue_binary(BinaryType::segment_part, fragment->body,
                   bytes.subspan(offset, std::min(kMaxPartSize, bytes.size() - offset)));
    }
    if (header.has_manifest) {
      const auto body = std::make_shared<const Bytes>(std::move(manifest_box));
      queue_binary(BinaryType::segment_part, body, *body);
    }
    if (needs_receipts_) {
      if (unconfirmed_sizes_.size() == kMaxUnconfirmedCount) unconfirmed_sizes_.pop_front();
      unconfirmed_sizes_.push_back(bytes.size());
      ++expected_reply_count_;
      queue_text(std::string(kReceipt));
    }
    return header;
  }

  std::size_t get_outstanding_bytes() override {
    return std::reduce(unconfirmed_sizes_.begin(), unconfirmed_sizes_.end(),
                       socket_.get_outstanding_bytes());
  }

  bool is_receiver_stalled() override { return socket_.is_receiver_stalled(); }

  bool is_progress_visible() const override { return !needs_receipts_; }

  std::optional<std::size_t> get_address_hash() const override { return address_hash_; }

  bool accepts_slices() const override { return accepts_slices_; }

  void abort_connection() override { socket_.abort_connection(); }

  void send_copy_message(const sharing::Message& message) {
    if (const auto* read = std::get_if<sharing::ReadRequest>(&message))
      expected_reply_count_ += read->chunk_indices.size();
    const auto body = std::make_shared<const Bytes>(sharing::encode_message(message));
    queue_binary(BinaryType::copy_message, body, *body);
  }

  void queue_text(const std::string& text, bool is_snapshot = false) {
    queue_message(
        {.is_text = true, .prefix = Bytes(text.begin(), text.end()), .is_snapshot = is_snapshot});
  }

  void queue_binary(BinaryType type, const http::Body& body, ByteSpan part) {
    queue_message({.prefix = {static_cast<std::uint8_t>(type)}, .body = body, .body_part = part});
  }

  /// The page would misread the messages after a dropped one.
  void queue_message(http::WebSocketMessage message) {
    if (!socket_.send_message(std::move(message))) socket_.abort_connection();
  }

  http::WebSocket& socket_;
  MediaFiles& media_files_;
  sharing::PhoneCopies* phones_;
  std::optional<std::size_t> address_hash_;
  /// Off the access radio, TCP's acknowledgements may come from a proxy, which hides a slow link.
  bool needs_receipts_;
  bool accepts_slices_;
  std::deque<std::size_t> unconfirmed_sizes_;
  /// The receipts and chunks that the pole has asked for, which are exempt from the rate limit.
  std::size_t expected_reply_count_ = 0;
  /// It uses the members above from its construction to its destruction.
  std::optional<PageSession> session_;
};

}  // namespace

void open_page_socket(http::Exchange& exchange, PageService& pages, MediaFiles& media_files,
                      sharing::PhoneCopies* phones, std::optional<cell::Client> client,
                      std::optional<std::size_t> address_hash, bool has_access_radio,
                      const std::string& pole_label) {
  const bool accepts_slices = exchange.get_request().query.contains("slices");
  exchange.accept_websocket(
      sharing::kChunkHeaderSize + kMaxPartSize,
      [&pages, &media_files, phones, client = std::move(client), address_hash, has_access_radio,
       accepts_slices, pole_label](http::WebSocket& socket) {
        return std::make_unique<PageSocket>(socket, pages, media_files, phones, client,
                                            address_hash, has_access_radio, accepts_slices,
                                            pole_label);
      });
}

}  // namespace ridgecast::gateway
