#include "directory/revocation_relay.hpp"

namespace ridgecast::directory {
namespace {

/// The first attempt leaves the channel to the requests with which a viewer resumes.
constexpr Duration kFirstRelayDelay = 500ms;
constexpr Duration kRelayInterval = 3s;
constexpr unsigned kRelayAttemptCount = 3;
constexpr std::size_t kMaxRelayMessageCount = 4;

/// Records that misstate what is served unless they arrive together: those of a name, of one
/// generation of a key's revocation, or a single erasure order.
struct RelayGroup {
  Bundle records;
  std::size_t prerequisite_count = 0;
  std::size_t expected_prerequisite_count = 0;
};
using RelayGroupKey = std::variant<ndn::Name, std::pair<NodeId, std::uint32_t>, Fingerprint>;

std::map<RelayGroupKey, RelayGroup> group_relayed_records(RecordStore& store) {
  const auto range = store.get_index().get_fingerprints().list_range({});
  std::map<RelayGroupKey, RelayGroup> groups;
  for (const Fingerprint fingerprint : std::vector(range.begin(), range.end())) {
    const auto record = store.load_record(fingerprint);
    const auto decoded = record ? decode_record(record->packet) : std::nullopt;
    if (!decoded || !is_relayed_record(*decoded)) continue;
    const auto* revocation = std::get_if<Revocation>(&decoded->body);
    const auto* cutoff = std::get_if<RevocationCutoff>(&decoded->body);
    RelayGroupKey key = fingerprint;
    if (const ndn::Name* name = decoded->find_name()) key = *name;
    if (revocation) key = std::pair(revocation->key_id, revocation->generation);
    if (cutoff) key = std::pair(cutoff->key_id, cutoff->generation);
    RelayGroup& group = groups[key];
    const bool is_prerequisite = cutoff || (revocation && revocation->is_preliminary);
    group.prerequisite_count += is_prerequisite ? 1 : 0;
    if (revocation && !is_prerequisite)
      group.expected_prerequisite_count = revocation->prerequisite_count;
    // Every node has the site's certificate. A restoration precedes the withdrawal that it cancels.
    const bool is_withdrawal = std::holds_alternative<Withdrawal>(decoded->body);
    group.records.insert(is_withdrawal ? group.records.end() : group.records.begin(),
                         {record->packet, is_withdrawal ? record->certificate : Buffer()});
  }
  return groups;
}

bool fits_one_message(const Bundle& records) {
  Bundle bundle;
  return std::ranges::all_of(
      records, [&](const SignedRecord& record) { return try_append_records(bundle, {record}); });
}

}  // namespace

bool is_relayed_record(const DecodedRecord& record) {
  return std::holds_alternative<Withdrawal>(record.body) ||
         std::holds_alternative<Restoration>(record.body) ||
         std::holds_alternative<Revocation>(record.body) ||
         std::holds_alternative<RevocationCutoff>(record.body) ||
         std::holds_alternative<ErasureOrder>(record.body);
}

RevocationRelay::RevocationRelay(const Context& context)
    : context_(context), timer_(context.environment.scheduler, [this] { send_records(); }) {
  context.neighbors.add_neighbor_listener(
      [this](const NeighborInfo& pole) { start_relay(pole.neighbor); });
}

void RevocationRelay::start_relay(Neighbor pole) {
  if (timer_.is_running() && pole == pole_) return;
  pole_ = pole;
  remaining_attempt_count_ = kRelayAttemptCount;
  if (!context_.get_fingerprints().list_range({}).empty()) timer_.start_after(kFirstRelayDelay);
}

void RevocationRelay::send_records() {
  std::vector<Bundle> bundles;
  for (const auto& [key, group] : group_relayed_records(context_.store)) {
    // Without its lists and its cutoff, a revocation would void the video that it keeps.
    if (group.prerequisite_count < group.expected_prerequisite_count ||
        !fits_one_message(group.records)) {
      continue;
    }
    if (bundles.empty() || !try_append_records(bundles.back(), group.records))
      bundles.push_back(group.records);
  }
  bundles.resize(std::min(bundles.size(), kMaxRelayMessageCount));
  for (Bundle& bundle : bundles)
    context_.send_message(pole_, SyncReply{.records = std::move(bundle)});
  if (!bundles.empty() && --remaining_attempt_count_ > 0) timer_.start_after(kRelayInterval);
}

}  // namespace ridgecast::directory
