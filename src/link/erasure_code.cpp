#include "link/erasure_code.hpp"

#include <isa-l/erasure_code.h>

#include "base/wire.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kTableSize = 32;

std::uint8_t get_coefficient(unsigned symbol, unsigned packet) { return gf_inv(symbol ^ packet); }

/// Equal-sized, zero-initialised rows that accumulate multiples of source symbols.
class SymbolRows {
 public:
  SymbolRows(std::size_t row_count, std::size_t row_size)
      : row_size_(row_size), bytes_(row_count * row_size), tables_(row_count * kTableSize) {
    for (std::size_t row = 0; row < row_count; ++row) rows_.push_back(&bytes_[row * row_size]);
  }

  std::span<std::uint8_t> get_row(std::size_t row) { return {rows_[row], row_size_}; }

  /// Adds `source` times `get_factor(row)` to each row.
  template <typename FactorFunction>
  void add_multiples(ByteSpan source, FactorFunction get_factor) {
    for (std::size_t row = 0; row < rows_.size(); ++row) {
      std::copy_n(&get_product_tables()[get_factor(row) * kTableSize], kTableSize,
                  &tables_[row * kTableSize]);
    }
    ec_encode_data_update(static_cast<int>(source.size()), 1, static_cast<int>(rows_.size()), 0,
                          tables_.data(), const_cast<std::uint8_t*>(source.data()), rows_.data());
  }

 private:
  /// Returns ISA-L's multiplication table for each of the 256 factors.
  static const Bytes& get_product_tables() {
    static const Bytes tables = [] {
      Bytes built(kSymbolCount * kTableSize);
      for (unsigned value = 0; value < kSymbolCount; ++value) {
        auto factor = static_cast<std::uint8_t>(value);
        ec_init_tables(1, 1, &factor, &built[value * kTableSize]);
      }
      return built;
    }();
    return tables;
  }

  std::size_t row_size_;
  Bytes bytes_;
  Bytes tables_;
  std::vector<std::uint8_t*> rows_;
};

/// Returns the TLV element at the start of `symbol`, or an empty buffer.
Buffer remove_padding(ByteSpan symbol) {
  ByteReader reader(symbol);
  reader.read_element();
  if (!reader.is_valid()) return {};
  return Buffer(symbol.first(symbol.size() - reader.get_remaining().size()));
}

}  // namespace

std::vector<Buffer> encode_repair_symbols(std::span<const Buffer> packets, unsigned first_index,
                                          unsigned count) {
  SymbolRows sums(count, std::ranges::max_element(packets, {}, &Buffer::size)->size());
  for (unsigned packet = 0; packet < packets.size(); ++packet) {
    sums.add_multiples(packets[packet],
                       [&](std::size_t row) { return get_coefficient(first_index + row, packet); });
  }
  std::vector<Buffer> symbols;
  symbols.reserve(count);
  for (unsigned row = 0; row < count; ++row) symbols.emplace_back(sums.get_row(row));
  return symbols;
}

bool recover_packets(std::span<Buffer> packets, std::span<const RepairSymbol> repair) {
  std::vector<unsigned> missing;
  for (unsigned packet = 0; packet < packets.size(); ++packet) {
    if (packets[packet].empty()) missing.push_back(packet);
  }
  const std::size_t count = missing.size();
  if (count == 0) return true;
  if (repair.size() < count) return false;
  const std::size_t size = repair[0].bytes.size();
  if (size == 0 || std::ranges::max_element(packets, {}, &Buffer::size)->size() > size)
    return false;

  // Subtracting the known packets first leaves a system of only `count` equations.
  SymbolRows residuals(count, size);
  Bytes matrix;
  for (std::size_t row = 0; row < count; ++row) {
    if (repair[row].bytes.size() != size) return false;
    std::ranges::copy(repair[row].bytes, residuals.get_row(row).begin());
    for (const unsigned packet : missing)
      matrix.push_back(get_coefficient(repair[row].index, packet));
  }
  for (unsigned packet = 0; packet < packets.size(); ++packet) {
    if (packets[packet].empty()) continue;
    residuals.add_multiples(packets[packet], [&](std::size_t row) {
      return get_coefficient(repair[row].index, packet);
    });
  }

  Bytes inverse(matrix.size());
  if (gf_invert_matrix(matrix.data(), inverse.data(), static_cast<int>(count)) != 0) return false;
  SymbolRows solution(count, size);
  for (std::size_t column = 0; column < count; ++column) {
    solution.add_multiples(residuals.get_row(column),
                           [&](std::size_t row) { return inverse[row * count + column]; });
  }
  for (std::size_t row = 0; row < count; ++row) {
    packets[missing[row]] = remove_padding(solution.get_row(row));
  }
  return std::ranges::none_of(packets, &Buffer::empty);
}

}  // namespace ridgecast
