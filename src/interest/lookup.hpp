#pragma once

#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "ndn/name.hpp"

namespace ridgecast::interest {

/// This node's own search for the packets that some PIT entries wait for. The entries share it, and
/// releasing the last reference cancels it.
class Lookup : public boost::intrusive_ref_counter<Lookup, boost::thread_unsafe_counter> {
 public:
  virtual ~Lookup() = default;
  /// Returns a prefix of the names of all its entries.
  virtual const ndn::Name& get_prefix() const = 0;
  /// Returns the result for the entry with `name`, once the lookup is done.
  virtual Result<Buffer> get_packet(const ndn::Name& name) const = 0;
};
using LookupPtr = boost::intrusive_ptr<const Lookup>;

}  // namespace ridgecast::interest
