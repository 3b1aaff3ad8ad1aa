#pragma once

#include <boost/asio/ip/address.hpp>
#include <map>
#include <memory>
#include <unordered_map>
#include <vector>

namespace ridgecast::http {

class Connection;

/// Owns a server's open connections, and counts them by client address.
class ConnectionTable {
 public:
  using Address = boost::asio::ip::address;

  void add_connection(std::shared_ptr<Connection> connection, const Address& address,
                      bool is_evictable);
  /// Counts `connection` against `address` from now on.
  void move_connection(const Connection& connection, const Address& address);
  void remove_connection(const Connection& connection);

  std::size_t get_size() const { return entries_.size(); }
  std::size_t count_connections(const Address& address) const;
  /// Returns null if the table is empty.
  Connection* find_any_connection() const;
  /// Returns the oldest evictable connection of the address that has the most, or null if no
  /// address has two more connections than `newcomer`.
  Connection* find_victim(const Address& newcomer) const;

 private:
  struct Entry {
    std::shared_ptr<Connection> connection;
    Address address;
    bool is_evictable = false;
  };

  void unlink_entry(const Entry& entry);

  std::unordered_map<const Connection*, Entry> entries_;
  /// Each vector has the oldest first.
  std::map<Address, std::vector<const Entry*>> entries_by_address_;
};

}  // namespace ridgecast::http
