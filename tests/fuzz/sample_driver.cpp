#include "base/random.hpp"
#include "fuzz/fuzz_target.hpp"
#include "support/test_seed.hpp"

using namespace ridgecast;

/// Runs the seed inputs, then seeded mutations of them.
int main() {
  constexpr int kMutationCount = 5000;
  const std::vector<Buffer> seeds = fuzz::create_seed_inputs();
  for (const Buffer& seed : seeds) fuzz::run_input(seed);
  SeededRandom random(get_test_seed());
  for (int count = 0; count < kMutationCount; ++count) {
    const Buffer& seed = seeds[random.draw_index(seeds.size())];
    Bytes input(seed.begin(), seed.end());
    // The nested draw favours the first bytes, where the headers are.
    input[random.draw_index(1 + random.draw_index(input.size()))] = random.draw_bits();
    fuzz::run_input(input);
  }
}
