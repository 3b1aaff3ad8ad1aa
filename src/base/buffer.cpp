#include "base/buffer.hpp"

#include <openssl/sha.h>

#include <cstring>
#include <new>

#include "base/packet_pool.hpp"

namespace ridgecast {
namespace {

/// It is never destroyed, because static objects and other threads can hold buffers at exit.
std::atomic<PacketPool*> packet_pool = nullptr;

}  // namespace

void enable_packet_pool([[maybe_unused]] std::size_t capacity_bytes) {
#ifndef __SANITIZE_ADDRESS__  // The sanitizer checks only the heap.
  if (packet_pool == nullptr) packet_pool = new PacketPool(capacity_bytes);
#endif
}

Digest compute_sha256(ByteSpan bytes, ByteSpan suffix) {
  // Unlike EVP, these deprecated functions load no provider, which saves idle memory.
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, bytes.data(), bytes.size());
  SHA256_Update(&context, suffix.data(), suffix.size());
  Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

Buffer::Buffer(ByteSpan bytes) {
  if (bytes.empty()) return;
  const std::size_t size = sizeof(Header) + bytes.size();
  PacketPool* pool = packet_pool;
  void* slot = pool != nullptr ? pool->allocate_slot(size) : nullptr;
  auto* memory = static_cast<std::uint8_t*>(slot != nullptr ? slot : ::operator new(size));
  std::memcpy(memory + sizeof(Header), bytes.data(), bytes.size());
  header_ = new (memory) Header;
  header_->size = static_cast<std::uint32_t>(bytes.size());
}

void Buffer::destroy_header(Header* header) {
  PacketPool* pool = packet_pool;
  if (pool != nullptr && pool->contains_address(header)) return pool->release_slot(header);
  ::operator delete(header);
}

Digest Buffer::get_digest() const {
  if (!header_) return compute_sha256({});
  if (header_->digest_state.load(std::memory_order_acquire) == DigestState::present) {
    return header_->digest;
  }
  const Digest digest = compute_sha256(*this);
  auto expected = DigestState::absent;
  if (header_->digest_state.compare_exchange_strong(expected, DigestState::writing)) {
    header_->digest = digest;
    header_->digest_state.store(DigestState::present, std::memory_order_release);
  }
  return digest;
}

}  // namespace ridgecast
