#pragma once

#include <nlohmann/json_fwd.hpp>

#include "player/player_policy.hpp"
#include "testbed/browser/page_channel.hpp"
#include "testbed/browser/page_loader.hpp"
#include "testbed/browser/page_store.hpp"

namespace ridgecast::testbed {

/// The media sink of a simulated page.
class PageObserver {
 public:
  virtual ~PageObserver() = default;
  /// As SessionObserver::on_segment_ready(). `body` has the layers, or one rendition.
  virtual void on_segment_loaded(const StreamPtr& stream, SegmentNumber number,
                                 const MessageBody& body, SegmentPlayback playback) = 0;
  /// The pole has no room for this viewer, and starts the video when it has.
  virtual void on_viewer_refused() = 0;
};

/// One phone's open page. It carries out what the shipped page's PlayerPolicy decides, and decides
/// nothing itself.
class Page {
 public:
  /// Gets the JSON array of each list of safety announcements that arrives.
  using AnnouncementHandler = std::function<void(const nlohmann::json&)>;

  /// A page with a `store_bytes` of 0 keeps and shares no copies.
  Page(HttpHost& host, TimePoint open_at, std::size_t store_bytes,
       AnnouncementHandler on_announcements = {});

  /// The result must not outlive the page, and must end before the next call.
  [[nodiscard]] OperationHandle start_session(const ndn::Name& name, PageObserver& observer);

 private:
  class SessionHandle;
  struct Session {
    ndn::Name name;
    PageObserver& observer;
    StreamPtr stream;
    unsigned received_layer_count = 0;
    bool has_played_live = false;
    bool has_played_parts = false;
    /// See PlayerPolicy::on_fallback().
    MessageBody fallback;
    /// The segments that wait for playback to start; absent afterwards.
    std::optional<std::vector<std::function<void()>>> held_segments{std::in_place};
    /// The version of the latest segment, to which the page's position belongs.
    StreamPtr buffered_stream{};
  };

  void run_policy();
  void send_status(bool has_subscription);
  gateway::Subscription create_subscription(int next_segment) const;
  const MessageBody* find_next_copy() const;
  void on_opened();
  void on_message(Message message, TimePoint started_at);
  void on_text(const nlohmann::json& json, const MessageBody& body, TimePoint started_at);
  void on_catalog(const nlohmann::json& json);
  void buffer_segment(SegmentNumber number, const MessageBody& body, bool is_jump,
                      TimePoint start_time, SegmentPlayback playback = {});
  player::Milliseconds now() const;

  HttpHost& host_;
  AnnouncementHandler on_announcements_;
  player::PlayerPolicy policy_;
  PageLoader loader_;
  PageChannel channel_;
  PageStore store_;
  /// Offers start anew on each connection.
  std::optional<sharing::CopyServer> copy_server_;
  bool is_sharing_;
  bool is_loaded_ = false;
  std::string catalog_tag_;
  bool is_first_message_ = false;
  /// The latest version of each name that the page has played.
  std::map<ndn::Name, StreamId> stream_ids_;
  /// By session number, modulo the size.
  std::array<ndn::Name, player::SessionMeter::kMaxEndedCount + 1> session_names_;
  std::optional<Session> session_;
  Timer timer_;
};

}  // namespace ridgecast::testbed
