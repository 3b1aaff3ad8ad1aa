ridgecast_select_linkage(crypto OpenSSL::Crypto libcrypto.a)
ridgecast_add_module(base Boost::headers ${crypto} fmt::fmt-header-only tl::expected Threads::Threads)
# Only OpenSSL's 1.1 interface accepts a caller's ECDSA nonce, and works without loading a provider.
target_compile_definitions(ridgecast_base PUBLIC OPENSSL_API_COMPAT=10101)
