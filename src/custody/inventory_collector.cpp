#include "custody/inventory_collector.hpp"

namespace ridgecast::custody {
namespace {

/// 400 queries a second, whose answers take a few percent of a backbone channel.
constexpr Duration kQueryRoundInterval = 20ms;
constexpr std::size_t kMaxQueriesPerRound = 8;
constexpr Duration kQueryRetryInterval = 400ms;

}  // namespace

InventoryCollector::InventoryCollector(Environment& environment, Request request)
    : environment_(environment),
      request_(std::move(request)),
      nonce_(environment.random.draw_bits()),
      deadline_(environment.now() + request_.timeout),
      timer_(environment.scheduler, [this] { send_due_queries(); }) {
  for (const NodeId node : request_.nodes) targets_[node].next_query_at = environment.now();
  timer_.start_after(0s);
}

void InventoryCollector::send_due_queries() {
  const TimePoint now = environment_.now();
  bool is_waiting = false;
  std::size_t query_count = 0;
  for (auto& [node, target] : targets_) {
    if (target.has_answered && !target.is_finished) {
      target.is_finished = !request_.is_answer_final || request_.is_answer_final(target.first_page);
    }
    if (target.is_finished || now >= std::min(target.expires_at, deadline_)) continue;
    is_waiting = true;
    if (now < target.next_query_at || query_count++ >= kMaxQueriesPerRound) continue;
    target.next_query_at = now + kQueryRetryInterval;
    target.expires_at = std::min(target.expires_at, now + request_.answer_timeout);
    request_.send_query(node, {nonce_, {request_.stream, target.next_segment}});
  }
  if (is_waiting) return timer_.start_at(std::min(now + kQueryRoundInterval, deadline_));
  std::exchange(request_.on_done, {})(*this);
}

void InventoryCollector::on_page_received(NodeId source, const InventoryPage& page) {
  const auto found = targets_.find(source);
  if (found == targets_.end() || page.query.nonce != nonce_) return;
  Target& target = found->second;
  if (target.is_finished || page.query.first != SegmentKey{request_.stream, target.next_segment})
    return;
  for (const Inventory::Run& run : page.inventory.runs) {
    const LayerCounts::value_type segments{
        boost::icl::interval<SegmentNumber>::right_open(run.first, run.get_end()), run.layer_count};
    layer_counts_.add(segments);
    if (source != request_.publisher) {
      pole_layer_counts_.add(segments);
      runs_by_pole_[source].push_back(run);
    }
    segment_count_ = std::max(segment_count_, run.get_end());
  }
  const bool is_last_page = page.inventory.runs.size() < kMaxRunsPerPage;
  target = {.next_segment = page.inventory.get_segment_count(),
            .next_query_at = is_last_page ? target.next_query_at : environment_.now(),
            .first_page = target.next_segment == 0 ? page : target.first_page,
            .has_answered = is_last_page};
  if (std::ranges::all_of(targets_, [](const auto& item) { return item.second.has_answered; }))
    timer_.start_after(0s);
}

std::vector<Inventory::Run> InventoryCollector::convert_to_runs(const LayerCounts& layer_counts) {
  std::vector<Inventory::Run> runs;
  for (const auto& [segments, layer_count] : layer_counts) {
    runs.push_back({boost::icl::first(segments), boost::icl::length(segments), layer_count});
  }
  return runs;
}

std::vector<Inventory::Run> InventoryCollector::list_pole_runs() const {
  return convert_to_runs(pole_layer_counts_);
}

std::vector<Inventory::Run> InventoryCollector::list_runs() const {
  std::vector<Inventory::Run> runs = convert_to_runs(layer_counts_);
  const SegmentNumber stored_end = runs.empty() ? 0 : runs.back().get_end();
  if (stored_end < segment_count_) runs.push_back({stored_end, segment_count_ - stored_end, 0});
  return runs;
}

std::map<NodeId, InventoryPage> InventoryCollector::list_answers() const {
  std::map<NodeId, InventoryPage> answers;
  for (const auto& [node, target] : targets_) {
    if (target.has_answered) answers[node] = target.first_page;
  }
  return answers;
}

}  // namespace ridgecast::custody
