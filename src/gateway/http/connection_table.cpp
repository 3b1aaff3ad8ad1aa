#include "gateway/http/connection_table.hpp"

#include <algorithm>

namespace ridgecast::http {

void ConnectionTable::add_connection(std::shared_ptr<Connection> connection, const Address& address,
                                     bool is_evictable) {
  Entry& entry = entries_[connection.get()];
  entry = {std::move(connection), address, is_evictable};
  entries_by_address_[address].push_back(&entry);
}

void ConnectionTable::move_connection(const Connection& connection, const Address& address) {
  Entry& entry = entries_.at(&connection);
  if (entry.address == address) return;
  unlink_entry(entry);
  entry.address = address;
  entries_by_address_[address].push_back(&entry);
}

void ConnectionTable::remove_connection(const Connection& connection) {
  unlink_entry(entries_.at(&connection));
  entries_.erase(&connection);
}

void ConnectionTable::unlink_entry(const Entry& entry) {
  const auto found = entries_by_address_.find(entry.address);
  std::erase(found->second, &entry);
  if (found->second.empty()) entries_by_address_.erase(found);
}

std::size_t ConnectionTable::count_connections(const Address& address) const {
  const auto found = entries_by_address_.find(address);
  return found == entries_by_address_.end() ? 0 : found->second.size();
}

Connection* ConnectionTable::find_any_connection() const {
  return entries_.empty() ? nullptr : entries_.begin()->second.connection.get();
}

Connection* ConnectionTable::find_victim(const Address& newcomer) const {
  Connection* victim = nullptr;
  std::size_t max_count = count_connections(newcomer) + 1;
  for (const auto& [address, entries] : entries_by_address_) {
    if (entries.size() <= max_count) continue;
    const auto oldest = std::ranges::find_if(entries, &Entry::is_evictable);
    if (oldest == entries.end()) continue;
    victim = (*oldest)->connection.get();
    max_count = entries.size();
  }
  return victim;
}

}  // namespace ridgecast::http
