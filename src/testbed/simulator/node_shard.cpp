#include "testbed/simulator/node_shard.hpp"

namespace ridgecast::testbed {

NodeShard::NodeShard(std::size_t medium_count) : mailboxes_(medium_count) {
  output_.submissions.resize(medium_count);
}

std::uint32_t NodeShard::add_node(std::unique_ptr<SimulatedNode> node) {
  nodes_.push_back(std::move(node));
  event_times_.push_back(kNever);
  return nodes_.size() - 1;
}

void NodeShard::sort_deliveries(Duration end) {
  delivery_ends_.assign(nodes_.size(), 0);
  for (const Mailbox& mailbox : mailboxes_) {
    for (const Mailbox::Entry& entry : mailbox.entries) ++delivery_ends_[entry.slot];
  }
  active_slots_.clear();
  Duration next_idle_time = kNever;
  std::uint32_t total_count = 0;
  for (std::uint32_t slot = 0; slot < nodes_.size(); ++slot) {
    if (delivery_ends_[slot] == 0 && event_times_[slot] >= end) {
      next_idle_time = std::min(next_idle_time, event_times_[slot]);
      continue;
    }
    active_slots_.push_back(slot);
    total_count += std::exchange(delivery_ends_[slot], total_count);
  }
  next_event_time_ = next_idle_time;
  deliveries_.resize(total_count);
  for (Mailbox& mailbox : mailboxes_) {
    for (const auto [slot, notification_index, face] : mailbox.entries) {
      deliveries_[delivery_ends_[slot]++] = {&mailbox.notifications[notification_index], face};
    }
  }
}

void NodeShard::prefetch_deliveries(std::size_t active_index) const {
  const auto visit_batches = [&](std::size_t distance, auto visit) {
    const std::size_t index = active_index + distance;
    if (index >= active_slots_.size()) return;
    for (std::uint32_t position = delivery_ends_[active_slots_[index - 1]];
         position < delivery_ends_[active_slots_[index]]; ++position) {
      const Notification& notification = *deliveries_[position].notification;
      if (notification.frames && notification.type == Notification::Type::frames_received)
        visit(*notification.frames);
    }
  };
  visit_batches(4, [](const FrameBatch& frames) { prefetch_line(&frames); });
  visit_batches(3, [](const FrameBatch& frames) {
    for (std::size_t index = 0; index < frames.size(); index += 2) prefetch_line(&frames[index]);
  });
  visit_batches(2, [](const FrameBatch& frames) {
    for (const ModelFrame& frame : frames) prefetch_line(frame.contents.get());
  });
  visit_batches(1, [](const FrameBatch& frames) {
    for (const ModelFrame& frame : frames) prefetch_line(frame.contents->fields.data());
  });
}

void NodeShard::run_until(Duration end) {
  const auto is_empty = [](const Mailbox& mailbox) { return mailbox.entries.empty(); };
  if (next_event_time_ >= end && std::ranges::all_of(mailboxes_, is_empty)) return;
  sort_deliveries(end);
  auto first = deliveries_.cbegin();
  for (std::size_t index = 0; index < active_slots_.size(); ++index) {
    // In a large site, no node's state is still in the CPU's cache from the previous window.
    if (index + 2 < active_slots_.size()) {
      nodes_[active_slots_[index + 2]]->prefetch_members();
      nodes_[active_slots_[index + 1]]->prefetch_node();
    }
    prefetch_deliveries(index);
    const std::uint32_t slot = active_slots_[index];
    const auto last = deliveries_.cbegin() + delivery_ends_[slot];
    update_node(slot, [&](SimulatedNode& node) { node.run_until(end, {first, last}); });
    first = last;
  }
  for (Mailbox& mailbox : mailboxes_) {
    mailbox.notifications.clear();
    mailbox.entries.clear();
  }
}

std::vector<std::vector<NodeIndex>> partition_nodes(const SitePlan& plan, std::size_t shard_count) {
  const PoleIndex pole_index(plan, plan.settings.access.range_m);
  std::vector<std::pair<NodeIndex, NodeIndex>> nodes_by_pole;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (plan.is_idle_browser(node)) continue;
    const std::vector<NodeIndex> poles = pole_index.find_poles(plan.nodes[node].get_position());
    nodes_by_pole.emplace_back(poles.empty() ? 0 : poles.front(), node);
  }
  std::ranges::sort(nodes_by_pole);
  std::vector<std::vector<NodeIndex>> shards(shard_count);
  for (std::size_t rank = 0; rank < nodes_by_pole.size(); ++rank) {
    shards[rank * shard_count / nodes_by_pole.size()].push_back(nodes_by_pole[rank].second);
  }
  return shards;
}

}  // namespace ridgecast::testbed
