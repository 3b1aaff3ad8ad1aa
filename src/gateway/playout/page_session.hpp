#pragma once

#include "base/waiter_list.hpp"
#include "gateway/playout/announcing_link.hpp"
#include "gateway/playout/catalog_feed.hpp"
#include "gateway/playout/offer_feed.hpp"
#include "gateway/playout/segment_pusher.hpp"
#include "gateway/playout/session_tracker.hpp"
#include "node/node.hpp"

namespace ridgecast::gateway {

class PageService;

/// The pole's end of one open page. It does no I/O of its own.
class PageSession : public WaiterHook {
 public:
  /// `client` is absent for a page on this device. Neither `service` nor `link` may end first.
  PageSession(PageService& service, PageLink& link, const std::optional<cell::Client>& client);

  /// Aborts the connection if `text` is malformed, or the page sends far too often.
  void on_text(std::string_view text);
  /// Applies the same two rules to any other message, and returns false if it breaks one.
  bool admit_message(bool is_well_formed);

 private:
  friend class PageService;

  void update_subscription(const PageMessage& message);
  void send_pong();
  void send_announcements(const std::shared_ptr<const std::string>& message);
  /// Sends the offer of the watched feed, or the end of the offer that the page has.
  void update_offer();
  /// Returns true if it has sent a catalogue that the page lacked.
  bool send_catalog();
  /// A page that plays smoothly sends no message that the catalogue could answer.
  void on_catalog_timer();

  PageService& service_;
  std::optional<cell::Client> client_;
  AnnouncingLink link_;
  TokenBucket message_budget_;
  /// Absent until the page's first message.
  std::optional<std::string> catalog_tag_;
  TimePoint catalog_sent_at_ = TimePoint::min();
  player::ViewerState state_ = player::ViewerState::idle;
  /// When the page last sent a message that needs an answer.
  TimePoint asked_at_;
  Timer pong_timer_;
  Timer catalog_timer_;
  TimePoint catalog_checked_at_ = TimePoint::min();
  std::optional<SegmentPusher> pusher_;
  SessionTracker tracker_;
  /// Of the latest subscription, without a version.
  ndn::Name watched_name_;
  std::shared_ptr<const std::string> sent_offer_;
  ndn::Name offered_feed_;
};

/// Returns the PageContext::fixed_live_delay of a node's pages.
inline std::optional<Duration> select_fixed_live_delay(const NodeConfig& config) {
  return config.has_adaptive_delay ? std::nullopt : std::optional(PlayoutTarget::kMaxDelay);
}

/// Serves all the open pages of one node.
class PageService {
 public:
  /// `node` and `players` outlive the service, which outlives its sessions.
  PageService(Node& node, PlayerService& players, std::optional<Duration> fixed_live_delay = {});
  ~PageService();

 private:
  friend class PageSession;

  std::string encode_announcements() const;
  /// Samples the cameras' reachability while pages are open, whether or not they send messages.
  void check_catalog();

  Node& node_;
  PageContext context_;
  CatalogFeed catalog_;
  WaiterList<PageSession> sessions_;
  Timer check_timer_;
  OfferFeed offers_{node_, [this] {
                      for (PageSession& session : sessions_) session.update_offer();
                    }};
};

}  // namespace ridgecast::gateway
