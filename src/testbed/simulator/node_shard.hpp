#pragma once

#include "testbed/simulator/simulated_node.hpp"

namespace ridgecast::testbed {

/// Neighbouring nodes that one thread runs at a time.
class alignas(64) NodeShard {
 public:
  explicit NodeShard(std::size_t medium_count);

  /// Returns the node's slot.
  std::uint32_t add_node(std::unique_ptr<SimulatedNode> node);
  std::size_t get_node_count() const { return nodes_.size(); }
  /// Calls `update` with the node in `slot`, and reschedules that node.
  void update_node(std::uint32_t slot, std::invocable<SimulatedNode&> auto update) {
    update(*nodes_[slot]);
    event_times_[slot] = nodes_[slot]->get_next_event_time();
    next_event_time_ = std::min(next_event_time_, event_times_[slot]);
  }

  // Calls for different media may run concurrently, but not with run_until().
  void post_notification(std::size_t medium_index, std::uint32_t slot,
                         Notification&& notification) {
    Mailbox& mailbox = mailboxes_[medium_index];
    mailbox.add_entry(slot, mailbox.notifications.emplace_back(std::move(notification)).face);
  }
  /// Consecutive calls for one broadcast share one copy of `notification`.
  void post_broadcast(std::size_t medium_index, std::uint32_t slot, FaceId face,
                      const Notification& notification) {
    Mailbox& mailbox = mailboxes_[medium_index];
    if (mailbox.notifications.empty() ||
        mailbox.notifications.back().frames != notification.frames) {
      mailbox.notifications.push_back(notification);
    }
    mailbox.add_entry(slot, face);
  }

  /// Runs each node's events before `end`.
  void run_until(Duration end);
  NodeOutput& get_output() { return output_; }

 private:
  struct alignas(64) Mailbox {
    struct Entry {
      std::uint32_t slot = 0;
      std::uint32_t notification_index = 0;
      FaceId face = 0;
    };

    /// Addresses the last of `notifications` to one more node.
    void add_entry(std::uint32_t slot, FaceId face) {
      entries.push_back({slot, static_cast<std::uint32_t>(notifications.size() - 1), face});
    }

    std::vector<Notification> notifications;
    std::vector<Entry> entries;
  };

  /// Sets `deliveries_`, `delivery_ends_` and `active_slots_` for the window before `end`.
  void sort_deliveries(Duration end);
  /// A frame's bytes are four pointers away from its notification. Starts to load one more of them
  /// for each of the four nodes that run after `active_slots_[active_index]`.
  void prefetch_deliveries(std::size_t active_index) const;

  NodeOutput output_;
  std::vector<Mailbox> mailboxes_;  ///< By medium.
  std::vector<std::unique_ptr<SimulatedNode>> nodes_;
  std::vector<Duration> event_times_;  ///< By slot.
  /// Not later than any of `event_times_`.
  Duration next_event_time_ = kNever;

  /// The entries of all mailboxes, by slot and then in their order.
  std::vector<Delivery> deliveries_;
  std::vector<std::uint32_t> delivery_ends_;  ///< By slot; indices into `deliveries_`.
  /// The nodes that have a delivery or an event in the window, ascending.
  std::vector<std::uint32_t> active_slots_;
};

/// Divides the nodes of `plan` into equal groups that keep each pole with the nodes near it. Idle
/// browsers are left out.
std::vector<std::vector<NodeIndex>> partition_nodes(const SitePlan& plan, std::size_t shard_count);

}  // namespace ridgecast::testbed
