#include "runtime/capture_program.hpp"

#include <netinet/in.h>

#include <boost/endian/conversion.hpp>
#include <map>

#include "ndn/lp.hpp"
#include "runtime/monitor_frame.hpp"

namespace ridgecast {
namespace {

// Offsets from the LLC header.
constexpr std::uint32_t kProtocolOffset = 14;
constexpr std::uint32_t kSourceOffset = 16;
constexpr std::uint32_t kDestinationOffset = 32;
constexpr std::uint32_t kPortOffset = 50;
constexpr std::uint32_t kPayloadOffset = 56;

constexpr std::uint32_t kWordSize = 4;
/// Scratch memory. Comparisons use the slots from 0.
constexpr std::uint32_t kAmsduSlot = BPF_MEMWORDS - 1;
constexpr std::uint32_t kValueSizeSlot = BPF_MEMWORDS - 2;

constexpr sock_filter kAccept{BPF_RET | BPF_K, 0, 0, UINT32_MAX};
constexpr sock_filter kReject{BPF_RET | BPF_K, 0, 0, 0};

/// A scratch slot and its expected value.
using SlotValue = std::pair<std::uint32_t, std::uint32_t>;

/// Register X holds the offset of the current header. A load beyond the frame rejects the frame.
///
/// Linux expands each load from the frame to about nine instructions, and charges the result to
/// net.core.optmem_max. So each word is loaded once, and compared from scratch memory.
class ProgramBuilder {
 public:
  std::vector<sock_filter> build_program(const CaptureRules& rules) {
    skip_link_headers();
    check_addresses(rules);
    load_slot(kAmsduSlot);
    skip_if(BPF_JEQ, 0, 1);
    program_.push_back(kAccept);
    load_field(BPF_B, kProtocolOffset);
    reject_unless(BPF_JEQ, IPPROTO_UDP);
    load_field(BPF_H, kPortOffset);
    reject_unless(BPF_JEQ, rules.port);
    const std::vector<Bytes>& prefixes = rules.filter.field_prefixes;
    if (prefixes.empty() || std::ranges::any_of(prefixes, &Bytes::empty)) {
      program_.push_back(kAccept);
    } else {
      skip_lp_header();
      check_prefixes(prefixes);
    }
    return std::move(program_);
  }

 private:
  void add_instruction(std::uint16_t code, std::uint32_t operand = 0) {
    program_.push_back({code, 0, 0, operand});
  }
  void load_field(std::uint16_t size, std::uint32_t offset) {
    add_instruction(BPF_LD | BPF_IND | size, offset);
  }
  void load_slot(std::uint32_t slot) { add_instruction(BPF_LD | BPF_MEM, slot); }
  void apply_operation(std::uint16_t operation, std::uint32_t operand) {
    add_instruction(BPF_ALU | BPF_K | operation, operand);
  }
  /// Adds register A to the offset in X.
  void advance_offset() {
    add_instruction(BPF_ALU | BPF_ADD | BPF_X);
    add_instruction(BPF_MISC | BPF_TAX);
  }
  void skip_if(std::uint16_t comparison, std::uint32_t operand, std::uint8_t instruction_count) {
    program_.push_back(
        {static_cast<std::uint16_t>(BPF_JMP | BPF_K | comparison), instruction_count, 0, operand});
  }
  void reject_unless(std::uint16_t comparison, std::uint32_t operand) {
    skip_if(comparison, operand, 1);
    program_.push_back(kReject);
  }
  void require_value(std::uint32_t offset, std::uint64_t value) {
    load_field(BPF_W, offset);
    reject_unless(BPF_JEQ, value >> 32);
    load_field(BPF_W, offset + kWordSize);
    reject_unless(BPF_JEQ, static_cast<std::uint32_t>(value));
  }
  void store_word(std::uint32_t offset, std::uint32_t slot) {
    load_field(BPF_W, offset);
    add_instruction(BPF_ST, slot);
  }
  /// Adds `instruction`, which runs only if every slot has its value in `values`.
  void add_if_equal(std::span<const SlotValue> values, sock_filter instruction) {
    auto remaining_count = static_cast<std::uint8_t>(2 * values.size() + 1);
    for (const auto& [slot, value] : values) {
      load_slot(slot);
      remaining_count -= 2;
      program_.push_back({BPF_JMP | BPF_JEQ | BPF_K, 0, remaining_count, value});
    }
    program_.push_back(instruction);
  }

  /// Leaves X at the first LLC header.
  void skip_link_headers() {
    using namespace monitor_frame;
    // The length of the radiotap header is little-endian.
    add_instruction(BPF_LD | BPF_ABS | BPF_B, 2);
    add_instruction(BPF_MISC | BPF_TAX);
    add_instruction(BPF_LD | BPF_ABS | BPF_B, 3);
    apply_operation(BPF_LSH, 8);
    advance_offset();
    load_field(BPF_H, 0);
    apply_operation(BPF_AND, kFrameControlMask);
    reject_unless(BPF_JEQ, kMeshDataFrameControl);
    load_field(BPF_B, kQosOffset);
    apply_operation(BPF_AND, kAmsduFlag);
    add_instruction(BPF_ST, kAmsduSlot);
    load_field(BPF_H, 0);
    apply_operation(BPF_AND, kOrderFlag);
    apply_operation(BPF_DIV, kOrderFlag / kHtControlSize);
    apply_operation(BPF_ADD, kMacHeaderSize);
    advance_offset();
    load_slot(kAmsduSlot);
    apply_operation(BPF_DIV, kAmsduFlag);
    apply_operation(BPF_MUL, kSubframeHeaderSize);
    advance_offset();
    load_field(BPF_B, 0);
    apply_operation(BPF_AND, kAddressCountMask);
    apply_operation(BPF_ADD, 1);
    apply_operation(BPF_MUL, kMeshControlSize);
    advance_offset();
    require_value(0, kIpv6SnapHeader);
  }

  void check_addresses(const CaptureRules& rules) {
    const auto list_words = [](LinkAddress address) {
      const auto value = static_cast<std::uint64_t>(address);
      return std::array{SlotValue{1, value}, SlotValue{0, value >> 32}};
    };
    // The source is last, so that its words remain in the slots.
    for (const std::uint32_t offset : {kDestinationOffset, kSourceOffset}) {
      require_value(offset, kLinkLocalPrefix);
      store_word(offset + 2 * kWordSize, 0);
      store_word(offset + 3 * kWordSize, 1);
      add_if_equal(list_words(rules.local_address), kReject);
    }
    if (rules.filter.senders.empty()) return;
    std::vector<std::size_t> jump_indices;
    for (const LinkAddress sender : rules.filter.senders) {
      add_if_equal(list_words(sender), {BPF_JMP | BPF_JA, 0, 0, 0});
      jump_indices.push_back(program_.size() - 1);
    }
    for (const std::size_t index : jump_indices) program_[index].k = program_.size() - index;
    program_.push_back(kReject);
  }

  /// Leaves X one word before the value of the LpPacket, whose length takes 1 byte, or 3 after the
  /// marker 253.
  void skip_lp_header() {
    constexpr std::uint32_t kLongLengthMarker = 253;
    load_field(BPF_B, kPayloadOffset);
    reject_unless(BPF_JEQ, ndn::lp::kLpPacket);
    load_field(BPF_B, kPayloadOffset + 1);
    skip_if(BPF_JGE, kLongLengthMarker, 3);
    add_instruction(BPF_ST, kValueSizeSlot);
    add_instruction(BPF_LD | BPF_IMM, kPayloadOffset + 2 - kWordSize);
    add_instruction(BPF_JMP | BPF_JA, 3);
    load_field(BPF_H, kPayloadOffset + 2);
    add_instruction(BPF_ST, kValueSizeSlot);
    add_instruction(BPF_LD | BPF_IMM, kPayloadOffset + 4 - kWordSize);
    advance_offset();
  }

  /// Compares the shortest prefixes first, so that no load passes the end of a matching frame.
  void check_prefixes(const std::vector<Bytes>& prefixes) {
    std::map<std::uint32_t, std::vector<ByteSpan>> prefixes_by_size;
    for (const Bytes& prefix : prefixes) prefixes_by_size[prefix.size()].emplace_back(prefix);
    std::uint32_t stored_word_count = 0;
    for (const auto& [size, group] : prefixes_by_size) {
      load_slot(kValueSizeSlot);
      reject_unless(BPF_JGE, size);
      // Slot 0 has the last 4 bytes of the prefix, or all of a shorter one. The whole words before
      // its end are in the slots from 1.
      const std::uint32_t word_count = (size - 1) / kWordSize;
      for (; stored_word_count < word_count; ++stored_word_count)
        store_word((1 + stored_word_count) * kWordSize, 1 + stored_word_count);
      const std::uint32_t tail_size = std::min(size, kWordSize);
      load_field(BPF_W, size);
      apply_operation(BPF_AND, UINT32_MAX >> (8 * (kWordSize - tail_size)));
      add_instruction(BPF_ST, 0);
      for (const ByteSpan prefix : group) {
        std::vector<SlotValue> values{{0, 0}};
        for (const std::uint8_t byte : prefix.last(tail_size))
          values[0].second = values[0].second << 8 | byte;
        for (std::uint32_t word = 0; word < word_count; ++word)
          values.emplace_back(1 + word,
                              boost::endian::load_big_u32(&prefix[std::size_t{word} * kWordSize]));
        add_if_equal(values, kAccept);
      }
    }
    program_.push_back(kReject);
  }

  std::vector<sock_filter> program_;
};

}  // namespace

std::vector<sock_filter> compile_capture_program(const CaptureRules& rules) {
  return ProgramBuilder().build_program(rules);
}

}  // namespace ridgecast
