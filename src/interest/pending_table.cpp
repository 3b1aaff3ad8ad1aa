#include "interest/pending_table.hpp"

namespace ridgecast::interest {
namespace {

/// Expiry scans the whole table, which saves each entry a timer; this bounds its cost.
constexpr Duration kMinScanInterval = 100ms;

std::size_t get_unit_count(const PendingEntry& entry) {
  const ndn::Interest* original = entry.original.get();
  const std::size_t extra_size =
      original ? original->parameters.size() + original->forwarding_hint.get_value().size() : 0;
  return 1 + (entry.name.get_value().size() + extra_size) / 256;
}

std::unique_ptr<PendingEntry> create_entry(const ndn::Interest& interest) {
  auto entry = std::make_unique<PendingEntry>();
  entry->name = interest.name;
  entry->can_be_prefix = interest.can_be_prefix;
  entry->must_be_fresh = interest.must_be_fresh;
  if (!interest.parameters.empty() || !interest.forwarding_hint.empty())
    entry->original = std::make_unique<ndn::Interest>(interest);
  return entry;
}

}  // namespace

ndn::Interest PendingEntry::to_interest(std::uint32_t nonce) const {
  ndn::Interest interest = original ? *original : ndn::Interest{name, can_be_prefix, must_be_fresh};
  interest.nonce = nonce;
  return interest;
}

PendingTable::PendingTable(Environment& environment, std::size_t unit_limit)
    : environment_(environment),
      unit_limit_(unit_limit),
      expiry_timer_(environment.scheduler, [this] { expire_downstreams(); }) {}

tl::expected<PendingTable::Insertion, ErrorCode> PendingTable::insert_interest(
    const ndn::Interest& interest, Downstream downstream) {
  const auto position = entries_.lower_bound(interest, KeyOrder());
  const bool is_new = position == entries_.end() || KeyOrder()(interest, *position);
  std::unique_ptr<PendingEntry> created = is_new ? create_entry(interest) : nullptr;
  PendingEntry& entry = is_new ? *created : *position;
  for (Downstream& previous : entry.downstreams) {
    if (previous.endpoint != downstream.endpoint) continue;
    downstream.expiry = std::max(downstream.expiry, previous.expiry);
    downstream.hop_limit = std::max(downstream.hop_limit, previous.hop_limit);
    downstream.forwarded_at = previous.forwarded_at;
    previous = std::move(downstream);
    return Insertion{.entry = entry, .downstream = previous, .is_retransmission = true};
  }
  return reserve_units(downstream.endpoint, get_unit_count(entry)).map([&] {
    if (is_new) entries_.insert_before(position, *created.release());
    expiry_timer_.start_no_later_than(
        std::max(downstream.expiry, environment_.now() + kMinScanInterval));
    return Insertion{.entry = entry,
                     .downstream = entry.downstreams.emplace_back(std::move(downstream)),
                     .is_new_entry = is_new};
  });
}

std::vector<PendingEntry*> PendingTable::find_matches(const ndn::Data& data) {
  const std::size_t name_size = data.name.size();
  ndn::Interest key{data.name};
  key.name.append_component({ndn::component_type::kImplicitDigest, data.packet.get_digest()});
  std::vector<PendingEntry*> matches;
  for (std::size_t size = name_size + 1; size > 0; key.name = key.name.get_prefix(--size)) {
    auto entry = entries_.lower_bound(key, KeyOrder());
    for (; entry != entries_.end() && entry->name == key.name; ++entry) {
      if (entry->can_be_prefix || size >= name_size) matches.push_back(&*entry);
    }
  }
  return matches;
}

std::vector<PendingEntry*> PendingTable::detach_entries(const LookupPtr& lookup) {
  std::vector<PendingEntry*> detached;
  auto entry = entries_.lower_bound(ndn::Interest{lookup->get_prefix()}, KeyOrder());
  for (; entry != entries_.end() && lookup->use_count() > 1; ++entry) {
    if (entry->lookup != lookup) continue;
    entry->lookup.reset();
    detached.push_back(&*entry);
  }
  return detached;
}

PendingEntry* PendingTable::find_entry(const ndn::Interest& interest) {
  const auto found = entries_.find(interest, KeyOrder());
  return found == entries_.end() ? nullptr : &*found;
}

void PendingTable::remove_downstreams(PendingEntry& entry,
                                      const std::function<bool(const Downstream&)>& predicate) {
  auto& downstreams = entry.downstreams;
  const auto release_if_selected = [&](const Downstream& downstream) {
    if (!predicate(downstream)) return false;
    release_units(downstream.endpoint, get_unit_count(entry));
    return true;
  };
  downstreams.erase(std::remove_if(downstreams.begin(), downstreams.end(), release_if_selected),
                    downstreams.end());
  if (downstreams.empty())
    entries_.erase_and_dispose(entries_.iterator_to(entry), std::default_delete<PendingEntry>());
}

void PendingTable::remove_endpoint(const Endpoint& endpoint) {
  const QuotaOwner owner = get_quota_owner(endpoint);
  for (auto next = entries_.begin(); next != entries_.end() && owner_units_.contains(owner);) {
    remove_downstreams(
        *next++, [&](const Downstream& downstream) { return downstream.endpoint == endpoint; });
  }
  clients_.erase(endpoint);
}

PendingTable::QuotaOwner PendingTable::get_quota_owner(const Endpoint& endpoint) const {
  const auto client = clients_.find(endpoint);
  return client == clients_.end() ? QuotaOwner(endpoint) : QuotaOwner(client->second);
}

tl::expected<void, ErrorCode> PendingTable::reserve_units(const Endpoint& endpoint,
                                                          std::size_t unit_count) {
  const QuotaOwner owner = get_quota_owner(endpoint);
  const auto used = owner_units_.find(owner);
  // The quota shrinks as the table fills, so that a few endpoints cannot take all of it.
  const std::size_t quota = std::min(unit_limit_ / 4, unit_limit_ - unit_count_);
  if (used != owner_units_.end() && used->second + unit_count > quota) {
    return tl::unexpected(ErrorCode::quota_exceeded);
  }
  if (unit_count_ + unit_count > unit_limit_) return tl::unexpected(ErrorCode::congestion);
  unit_count_ += unit_count;
  owner_units_[owner] += unit_count;
  return {};
}

void PendingTable::release_units(const Endpoint& endpoint, std::size_t unit_count) {
  unit_count_ -= unit_count;
  const QuotaOwner owner = get_quota_owner(endpoint);
  if ((owner_units_[owner] -= unit_count) == 0) owner_units_.erase(owner);
}

void PendingTable::expire_downstreams() {
  TimePoint next_expiry = TimePoint::max();
  for (auto next = entries_.begin(); next != entries_.end();) {
    remove_downstreams(*next++, [this, &next_expiry](const Downstream& downstream) {
      const bool is_expired = downstream.expiry <= environment_.now();
      if (is_expired) {
        environment_.counters.increment("drop.interest_expired");
      } else {
        next_expiry = std::min(next_expiry, downstream.expiry);
      }
      return is_expired;
    });
  }
  if (!entries_.empty())
    expiry_timer_.start_at(std::max(next_expiry, environment_.now() + kMinScanInterval));
}

}  // namespace ridgecast::interest
