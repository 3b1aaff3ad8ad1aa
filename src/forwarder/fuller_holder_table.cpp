#include "forwarder/fuller_holder_table.hpp"

namespace ridgecast {
namespace {

/// No pole may have more layers, and a search that finds nothing floods the site.
constexpr Duration kFullerSearchInterval = 30s;
constexpr Duration kFullerHolderLifetime = 60s;
constexpr std::size_t kMaxFullerHolderCount = 256;

}  // namespace

void FullerHolderTable::start_search(const HolderQuery& query, unsigned max_layer_count,
                                     std::function<void()> on_found) {
  const TimePoint now = scheduler_.now();
  std::erase_if(entries_, [&](const auto& item) {
    return item.second.used_at + kFullerHolderLifetime < now;
  });
  const auto found = entries_.find(query.key.stream);
  if (found == entries_.end() ? entries_.size() == kMaxFullerHolderCount
                              : now < found->second.searched_at + kFullerSearchInterval)
    return;
  if (!limiter_.try_acquire_token(query)) return;
  Entry& entry = entries_[query.key.stream];
  entry.searched_at = entry.used_at = now;
  entry.on_found = std::move(on_found);
  run_search(entry, query, max_layer_count);
}

void FullerHolderTable::run_search(Entry& entry, const HolderQuery& query,
                                   unsigned max_layer_count) {
  entry.search = locator_.find_holder(
      query,
      [=, this, &entry](const Result<FoundHolder>& holder) {
        if (!holder) return;
        limiter_.return_token(query);
        // A lossy route would put the base layer at risk.
        if (holder->is_degraded) return;
        entry.holder = holder->id;
        entry.on_found();
        const HolderQuery next_query{query.key, holder->layer_count + 1U};
        if (next_query.layer_count <= max_layer_count && limiter_.try_acquire_token(next_query))
          run_search(entry, next_query, max_layer_count);
      },
      {});
}

std::optional<NodeId> FullerHolderTable::find_holder(StreamId stream) {
  const auto found = entries_.find(stream);
  if (found == entries_.end() || !found->second.holder) return std::nullopt;
  found->second.used_at = scheduler_.now();
  return found->second.holder;
}

void FullerHolderTable::erase_holder(StreamId stream, NodeId holder) {
  const auto found = entries_.find(stream);
  if (found != entries_.end() && found->second.holder == holder) found->second.holder.reset();
}

}  // namespace ridgecast
