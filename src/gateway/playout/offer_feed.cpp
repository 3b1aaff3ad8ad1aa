#include "gateway/playout/offer_feed.hpp"

#include <fmt/format.h>

#include "content/naming.hpp"
#include "control/base64.hpp"
#include "control/json.hpp"
#include "directory/replay_offer.hpp"

namespace ridgecast::gateway {
namespace {

/// While an offer is in force, its replay may arrive or be withdrawn.
constexpr Duration kOfferCheckPeriod = 100ms;
/// A prompt waits at most this long for the first segment of its replay.
constexpr Duration kMaxOfferPrefetchWait = 500ms;
/// Playback stays ahead of the viewers in the rest of a longer replay.
constexpr SegmentNumber kMaxOfferPrefetchCount = 15;

std::shared_ptr<const std::string> encode_offer_message(const ShowDocument& document,
                                                        const ReplayOffer& offer,
                                                        const Stream& replay) {
  Json json{{"id", fmt::format("{:x}", document.sequence)},
            {"feed", document.subject},
            {"name", replay.name},
            {"title", replay.title},
            {"duration", replay.duration}};
  if (!offer.picture.empty()) {
    json["picture"] =
        fmt::format("data:{};base64,{}", offer.get_picture_type(), encode_base64(offer.picture));
  }
  return std::make_shared<const std::string>(format_json({{"type", "offer"}, {"offer", json}}));
}

}  // namespace

OfferFeed::OfferFeed(Node& node, std::function<void()> on_change)
    : node_(node),
      on_change_(std::move(on_change)),
      timer_(node.get_environment().scheduler, [this] { update_offers(); }) {
  Directory& directory = node.get_directory();
  directory.set_show_listener([this] { timer_.start_after(0s); });
  if (!directory.list_show_documents(ShowKind::offer).empty()) timer_.start_after(0s);
}

OfferFeed::~OfferFeed() {
  node_.get_directory().set_show_listener([] {});
}

std::shared_ptr<const std::string> OfferFeed::get_end_message() {
  static const auto message = std::make_shared<const std::string>(R"({"type":"offer"})");
  return message;
}

std::shared_ptr<const std::string> OfferFeed::request_offer(const ndn::Name& feed) {
  const auto found = offers_.find(feed);
  if (found == offers_.end()) return nullptr;
  Offer& offer = found->second;
  if (!offer.release_at) {
    offer.release_at = node_.get_environment().now() + kMaxOfferPrefetchWait;
    prefetch_segments(offer, 0);
  }
  return offer.is_released ? offer.message : nullptr;
}

void OfferFeed::prefetch_segments(Offer& offer, SegmentNumber segment) {
  if (segment >= std::min(*offer.replay->segment_count, kMaxOfferPrefetchCount)) return;
  offer.fetch = node_.get_consumer().fetch_segment(
      {.stream = offer.replay, .segment = segment, .layer_count = 1},
      [this, &offer, segment](const Result<Segment>& result) {
        if (segment == 0) {
          offer.release_at = node_.get_environment().now();
          timer_.start_after(0s);
        }
        if (!result) return;
        node_.get_environment().counters.increment("offer.prefetched_segments");
        prefetch_segments(offer, segment + 1);
      });
}

void OfferFeed::update_offers() {
  const Directory& directory = node_.get_directory();
  auto previous = std::exchange(offers_, {});
  bool has_changed = false;
  for (const ShowDocument& document : directory.list_show_documents(ShowKind::offer)) {
    const auto content = decode_offer(document.content);
    if (document.age >= kOfferLifetime || !content) continue;
    timer_.start_after(kOfferCheckPeriod);
    // A pole that has restarted finds no stream until it has corrected the offer's age.
    const auto replay = directory.find_stream(
        compute_stream_id(get_content_name(content->replay), *parse_version(content->replay)));
    if (!directory.is_ready() || !replay || !(*replay)->segment_count) continue;
    const auto known = previous.find(document.subject);
    if (known == previous.end() || known->second.sequence != document.sequence) {
      offers_[document.subject] = {document.sequence, *replay,
                                   encode_offer_message(document, *content, **replay)};
      has_changed = true;
      continue;
    }
    Offer& offer = offers_.insert(previous.extract(known)).position->second;
    if (offer.release_at && *offer.release_at <= node_.get_environment().now())
      has_changed |= !std::exchange(offer.is_released, true);
  }
  if (has_changed || !previous.empty()) on_change_();
}

}  // namespace ridgecast::gateway
