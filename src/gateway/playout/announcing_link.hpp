#pragma once

#include "gateway/playout/page_link.hpp"

namespace ridgecast::gateway {

/// A PageLink that sends pending safety announcements ahead of any other message. They then share
/// that message's wake-up of a dozing phone. A separate wake-up of every phone at once would freeze
/// most viewers of a full pole (journal/safety-announcements.md).
class AnnouncingLink final : public PageLink {
 public:
  /// `queue` is null if the page does not use the access radio. The arguments outlive this object.
  AnnouncingLink(PageLink& link, Scheduler& scheduler, ResponseQueue* queue);

  /// Replaces the pending `announcements` message. Unless another message takes it along, it is
  /// sent as soon as the radio is idle, and after `max_delay` without waiting for segments.
  void queue_announcements(std::shared_ptr<const std::string> message, Duration max_delay);
  /// The same for an `offer` message, which follows any pending `announcements` message.
  void queue_offer(std::shared_ptr<const std::string> message, Duration max_delay);
  /// Sends the pending messages, if any.
  void flush_announcements();

  void send_text(const std::string& text) override;
  Result<> send_init_segment(const StreamPtr& stream, bool is_sound_only) override;
  Result<SegmentMessage> send_segment(SegmentMessage header, const PlayerResponse& response,
                                      bool is_sound_only) override;
  std::size_t get_outstanding_bytes() override { return link_.get_outstanding_bytes(); }
  bool is_receiver_stalled() override { return link_.is_receiver_stalled(); }
  std::optional<std::size_t> get_address_hash() const override { return link_.get_address_hash(); }
  bool is_progress_visible() const override { return link_.is_progress_visible(); }
  bool accepts_slices() const override { return link_.accepts_slices(); }
  void abort_connection() override { link_.abort_connection(); }

 private:
  bool has_pending_message() const { return pending_message_ || pending_offer_; }
  void schedule_flush(Duration max_delay);
  void write_pending_messages();
  /// Replaces `queue_entry_` with an urgent message, or with one that waits for an idle radio.
  void add_queue_entry(bool is_urgent);

  PageLink& link_;
  Scheduler& scheduler_;
  ResponseQueue* queue_;
  std::shared_ptr<const std::string> pending_message_;
  std::shared_ptr<const std::string> pending_offer_;
  OperationHandle queue_entry_;
  Timer priority_timer_;
};

}  // namespace ridgecast::gateway
