#include "custody/copy_finder.hpp"

#include "custody/segment_keys.hpp"

namespace ridgecast::custody {
namespace {

constexpr Duration kSourceCheckInterval = 2s;
/// A lost segment is sought again after this long, since its custodians may return.
constexpr Duration kInventoryLifetime = 60s;
/// Half of what a pole's receipt queue holds for one node.
constexpr std::size_t kMaxReceiptRequestSize = 128;

}  // namespace

CopyFinder::CopyFinder(const CustodyContext& context, Ledger& ledger, Replicator& replicator)
    : context_(context),
      ledger_(ledger),
      replicator_(replicator),
      timer_(context.environment.scheduler, [this] { start_next_inventory(); }) {
  timer_.start_after(kSourceCheckInterval);
}

void CopyFinder::start_next_inventory() {
  const TimePoint now = context_.environment.now();
  timer_.start_after(kSourceCheckInterval);
  if (inventory_) return;
  std::erase_if(inventory_times_,
                [&](const auto& item) { return item.second + kInventoryLifetime <= now; });
  StreamPtr selected;
  TimePoint oldest_time = TimePoint::max();
  for (const auto& [key, obligation] : ledger_.get_obligations()) {
    if (!replicator_.lacks_source(key, obligation)) continue;
    const auto found = inventory_times_.find(key.stream);
    const bool is_due = found == inventory_times_.end();
    const TimePoint taken_at = is_due ? TimePoint::min() : found->second;
    if (taken_at >= oldest_time || (!is_due && obligation.is_absent_from_inventory)) continue;
    if (const auto stream = context_.directory.find_stream(key.stream)) {
      selected = *stream;
      oldest_time = taken_at;
    }
  }
  if (!selected) return;
  inventory_ = context_.inventory.take_inventory(
      *selected, [this, id = selected->id](const Result<Inventory>& inventory) {
        inventory_times_[id] = context_.environment.now();
        if (inventory) apply_inventory(id, *inventory);
        inventory_.reset();
      });
}

void CopyFinder::apply_inventory(StreamId stream, const Inventory& inventory) {
  std::map<NodeId, std::vector<Offer::Item>> items;
  for (const auto& [key, obligation] : get_stream_range(ledger_.get_obligations(), stream)) {
    const unsigned known_count = replicator_.count_available_layers(key, obligation);
    bool is_absent = !obligation.is_acknowledged() && known_count < obligation.layer_count;
    if (is_absent) {
      for (const auto& [pole, runs] : inventory.runs_by_pole) {
        // A pole stores what it has published without having custody of it.
        if (pole == context_.identity.get_id() ||
            Inventory::find_layer_count(runs, key.segment) <= known_count)
          continue;
        is_absent = false;
        if (items[pole].size() < kMaxReceiptRequestSize) items[pole].push_back({key, 0});
      }
    }
    ledger_.find_obligation(key)->is_absent_from_inventory = is_absent;
  }
  for (auto& [pole, pole_items] : items) replicator_.request_receipt(pole, std::move(pole_items));
}

}  // namespace ridgecast::custody
