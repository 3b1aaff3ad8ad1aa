#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/intrusive/set.hpp>
#include <map>
#include <variant>

#include "interest/endpoint.hpp"
#include "interest/lookup.hpp"
#include "ndn/interest.hpp"

namespace ridgecast::interest {

/// One requester of a pending Interest.
struct Downstream {
  /// `hop_limit` and `nonce` occupy the endpoint's padding.
  [[no_unique_address]] Endpoint endpoint;
  std::uint8_t hop_limit = 0;
  std::uint32_t nonce = 0;
  TimePoint expiry;
  Buffer pit_token;
  /// When `nonce` was last sent upstream.
  TimePoint forwarded_at = kNever;

  static constexpr TimePoint kNever = TimePoint::min();
};

/// The merged Interests with one name and the same selectors.
struct PendingEntry : boost::intrusive::set_base_hook<boost::intrusive::optimize_size<true>> {
  ndn::Interest to_interest(std::uint32_t nonce) const;

  ndn::Name name;
  bool can_be_prefix = false;
  bool must_be_fresh = false;
  /// The highest hop limit of the downstreams when the Interest was last forwarded.
  std::uint8_t forwarded_hop_limit = 0;
  std::uint32_t upstream_nonce = 0;
  /// The whole Interest, kept only if it has parameters or a forwarding hint.
  std::unique_ptr<const ndn::Interest> original;
  boost::container::small_vector<Downstream, 1> downstreams;
  /// The endpoints that got the Interest and have not sent a Nack.
  boost::container::small_vector<Endpoint, 1> upstreams;
  TimePoint upstream_expiry;
  /// Set while this node looks the packet up itself.
  LookupPtr lookup;
};

/// The PIT. Each downstream of an entry costs one unit, and one more for every 256 bytes of its
/// Interest. The table holds `unit_limit` units, and one endpoint at most a quarter of them,
/// and no more than are free.
class PendingTable {
 public:
  struct Insertion {
    PendingEntry& entry;
    Downstream& downstream;
    bool is_new_entry;
    bool is_retransmission;
  };

  PendingTable(Environment& environment, std::size_t unit_limit);
  ~PendingTable() { entries_.clear_and_dispose(std::default_delete<PendingEntry>()); }

  /// Makes a new `endpoint` share the quota of `client`, until remove_endpoint().
  void set_client(const Endpoint& endpoint, std::size_t client) { clients_[endpoint] = client; }
  /// Fails with ErrorCode::quota_exceeded, or ErrorCode::congestion if the table is full.
  tl::expected<Insertion, ErrorCode> insert_interest(const ndn::Interest& interest,
                                                     Downstream downstream);
  std::vector<PendingEntry*> find_matches(const ndn::Data& data);
  /// Releases the entries' references to `lookup`, and returns those entries.
  std::vector<PendingEntry*> detach_entries(const LookupPtr& lookup);
  PendingEntry* find_entry(const ndn::Interest& interest);
  /// Removes the downstreams that `predicate` selects, and `entry` itself if none remains.
  void remove_downstreams(PendingEntry& entry,
                          const std::function<bool(const Downstream&)>& predicate);
  void remove_endpoint(const Endpoint& endpoint);

 private:
  /// Orders entries and Interests by name, CanBePrefix and MustBeFresh.
  struct KeyOrder {
    bool operator()(const auto& left, const auto& right) const {
      return std::tie(left.name, left.can_be_prefix, left.must_be_fresh) <
             std::tie(right.name, right.can_be_prefix, right.must_be_fresh);
    }
  };

  /// An endpoint, or the client that it belongs to.
  using QuotaOwner = std::variant<Endpoint, std::size_t>;

  QuotaOwner get_quota_owner(const Endpoint& endpoint) const;
  tl::expected<void, ErrorCode> reserve_units(const Endpoint& endpoint, std::size_t unit_count);
  void release_units(const Endpoint& endpoint, std::size_t unit_count);
  void expire_downstreams();

  Environment& environment_;
  std::size_t unit_limit_;
  std::size_t unit_count_ = 0;
  /// Owns its entries.
  boost::intrusive::set<PendingEntry, boost::intrusive::compare<KeyOrder>> entries_;
  std::map<QuotaOwner, std::size_t> owner_units_;
  std::map<Endpoint, std::size_t> clients_;
  Timer expiry_timer_;
};

}  // namespace ridgecast::interest
