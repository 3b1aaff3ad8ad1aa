#pragma once

#include <boost/intrusive/list.hpp>

namespace ridgecast {

/// The base of an element of a WaiterList. Destruction removes the element from its list.
using WaiterHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename Waiter>
using WaiterList = boost::intrusive::list<Waiter, boost::intrusive::base_hook<WaiterHook>,
                                          boost::intrusive::constant_time_size<false>>;

}  // namespace ridgecast
