#include "gateway/playout/catalog_feed.hpp"

#include <fmt/format.h>

#include <boost/crc.hpp>

#include "content/feed_delay.hpp"
#include "control/json.hpp"
#include "gateway/playout/tuning.hpp"

namespace ridgecast::gateway {
namespace {

/// Leaves out what a page does not show, since every open page is sent each change.
Json summarize_page(const CatalogPage& page) {
  Json summary = page;
  summary.erase("offline_feeds");
  for (Json& stream : summary["streams"]) {
    for (const char* key : {"version", "revision", "origin", "media_parameters", "retain_until",
                            "retention", "layer_kbps"})
      stream.erase(key);
  }
  return summary;
}

}  // namespace

CatalogFeed::CatalogFeed(Scheduler& scheduler, Directory& directory,
                         const SegmentTransport& transport,
                         std::function<bool(NodeId)> is_reachable, std::function<void()> on_change)
    : scheduler_(scheduler),
      directory_(directory),
      transport_(transport),
      is_reachable_(std::move(is_reachable)),
      on_change_(std::move(on_change)) {}

const CatalogFeed::Catalog& CatalogFeed::get_catalog() {
  if (!query_ && scheduler_.now() >= next_check_at_) {
    next_check_at_ = scheduler_.now() + kTuning.catalog_check_period;
    list_streams(StreamKind::live);
  }
  return catalog_;
}

void CatalogFeed::list_streams(StreamKind kind) {
  const bool is_live = kind == StreamKind::live;
  query_ =
      directory_.list_catalog({.kind = kind, .limit = is_live ? kMaxPageSize : kReplayCount},
                              kTuning.query_timeout, [this, is_live](Result<CatalogPage> page) {
                                const OperationHandle finished_query = std::move(query_);
                                if (!page) return;
                                if (!is_live) return update_catalog(*page);
                                stages_ = std::move(*page);
                                list_streams(StreamKind::clip);
                              });
}

Json CatalogFeed::check_stages() {
  const TimePoint now = scheduler_.now();
  Json summary = summarize_page(stages_);
  auto previous_times = std::exchange(reachable_at_, {});
  for (std::size_t index = 0; index < stages_.streams.size(); ++index) {
    const Stream& stream = *stages_.streams[index];
    if (!stream.is_running_feed()) continue;
    const TimePoint reachable_at = reachable_at_[stream.id] =
        is_reachable_(stream.origin)
            ? now
            : previous_times.try_emplace(stream.id, TimePoint::min()).first->second;
    if (reachable_at < now - kTuning.silent_feed_timeout)
      summary["streams"][index]["is_silent"] = true;
    if (FeedDelay{transport_.get_live_path(stream.id).source_delay}.is_late())
      summary["streams"][index]["is_late"] = true;
  }
  return summary;
}

void CatalogFeed::update_catalog(const CatalogPage& replays) {
  Json message{
      {"type", "catalog"}, {"stages", check_stages()}, {"replays", summarize_page(replays)}};
  if (const ShowDocument lineup = find_site_document(directory_, ShowKind::lineup);
      !lineup.content.empty()) {
    message["lineup"] = fmt::format("{:x}.{:x}", lineup.sequence,
                                    find_site_document(directory_, ShowKind::logo).sequence);
  }
  const std::string content = format_json(message);
  boost::crc_32_type checksum;
  checksum.process_bytes(content.data(), content.size());
  const std::string tag = fmt::format("{:08x}", checksum.checksum());
  if (tag == catalog_.tag) return;
  message["tag"] = tag;
  catalog_ = {tag, format_json(message)};
  on_change_();
}

}  // namespace ridgecast::gateway
