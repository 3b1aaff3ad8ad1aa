"""NDN's type-length-value encoding, written independently of the daemon's."""

NAME_COMPONENT_TYPES = {"v": 54, "seq": 58, "seg": 50}


def encode_var_number(number):
    if number < 253:
        return bytes([number])
    if number < 65536:
        return b"\xfd" + number.to_bytes(2, "big")
    return b"\xfe" + number.to_bytes(4, "big")


def encode_element(element_type, value):
    return encode_var_number(element_type) + encode_var_number(len(value)) + value


def encode_number(number):
    return number.to_bytes(next(size for size in (1, 2, 4, 8) if number < 256**size), "big")


def encode_name(uri):
    value = b""
    for component in uri.strip("/").split("/"):
        label, _, text = component.rpartition("=")
        if label in NAME_COMPONENT_TYPES:
            value += encode_element(NAME_COMPONENT_TYPES[label], encode_number(int(text)))
        else:
            value += encode_element(int(label or 8), text.encode())
    return encode_element(7, value)


def read_var_number(stream):
    """Returns None at the end of `stream`."""
    if not (first := stream.read(1)):
        return None
    return first[0] if first[0] < 253 else int.from_bytes(stream.read(2 ** (first[0] - 252)), "big")


def read_elements(stream):
    """Yields the type and value of each element of `stream`."""
    while (element_type := read_var_number(stream)) is not None:
        size = read_var_number(stream)
        if size is None or len(value := stream.read(size)) < size:
            raise ConnectionResetError(f"an element of type {element_type} is truncated")
        yield element_type, value
