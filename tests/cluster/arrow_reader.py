"""A consumer of the Arrow C stream interface, written from its specification."""

import ctypes
import struct
from ctypes import CFUNCTYPE, POINTER, Structure, byref, c_char_p, c_int, c_int64, c_void_p
from datetime import datetime, timedelta, timezone

_Release = CFUNCTYPE(None, c_void_p)


class _Schema(Structure):
    pass


class _Array(Structure):
    pass


class _Stream(Structure):
    _fields_ = [("get_schema", CFUNCTYPE(c_int, c_void_p, POINTER(_Schema))),
                ("get_next", CFUNCTYPE(c_int, c_void_p, POINTER(_Array))),
                ("get_last_error", c_void_p), ("release", _Release), ("private_data", c_void_p)]


_Schema._fields_ = [
    ("format", c_char_p), ("name", c_char_p), ("metadata", c_void_p), ("flags", c_int64),
    ("n_children", c_int64), ("children", POINTER(POINTER(_Schema))), ("dictionary", c_void_p),
    ("release", _Release), ("private_data", c_void_p)]
_Array._fields_ = [
    ("length", c_int64), ("null_count", c_int64), ("offset", c_int64), ("n_buffers", c_int64),
    ("n_children", c_int64), ("buffers", POINTER(c_void_p)), ("children", POINTER(POINTER(_Array))),
    ("dictionary", c_void_p), ("release", _Release), ("private_data", c_void_p)]


def _move_structure(source):
    target = type(source).from_buffer_copy(source)
    source.release = _Release()
    return target


def _release_structure(structure):
    structure.release(byref(structure))
    assert not structure.release


def _read_bits(address, count):
    bitmap = ctypes.string_at(address, (count + 7) // 8)
    return [bool(bitmap[index // 8] >> index % 8 & 1) for index in range(count)]


def _read_numbers(address, code, count):
    assert address % struct.calcsize(code) == 0
    return struct.unpack(f"{count}{code}", ctypes.string_at(address, count * struct.calcsize(code)))


def _read_cells(array, arrow_format):
    count, buffers = array.length, array.buffers
    assert (array.offset, array.n_buffers) == (0, 3 if arrow_format in "uz" else 2)
    if arrow_format in "uz":
        offsets = _read_numbers(buffers[1], "i", count + 1)
        data = ctypes.string_at(buffers[2], offsets[-1])
        cells = [data[start:end] for start, end in zip(offsets, offsets[1:])]
        cells = [cell.decode() for cell in cells] if arrow_format == "u" else cells
    elif arrow_format == "b":
        cells = _read_bits(buffers[1], count)
    else:
        cells = _read_numbers(buffers[1], "d" if arrow_format == "g" else "q", count)
    if arrow_format.startswith("tsu:"):
        epoch = datetime(1970, 1, 1, tzinfo=timezone.utc)
        cells = [epoch + timedelta(microseconds=cell) for cell in cells]
    validity = _read_bits(buffers[0], count) if buffers[0] else [True] * count
    assert validity.count(False) == array.null_count
    return [cell if is_valid else None for cell, is_valid in zip(cells, validity)]


def read_arrow_stream(capsule):
    """Returns the format of each column, and the rows. Each child outlives its parent."""
    get_pointer = ctypes.PYFUNCTYPE(c_void_p, ctypes.py_object, c_char_p)(
        ("PyCapsule_GetPointer", ctypes.pythonapi))
    stream = _move_structure(_Stream.from_address(get_pointer(capsule, b"arrow_array_stream")))
    schema = _Schema()
    assert stream.get_schema(byref(stream), schema) == 0 and schema.format == b"+s"
    formats = {child[0].name.decode(): child[0].format.decode()
               for child in schema.children[:schema.n_children]}
    _release_structure(schema)
    batches = []
    while stream.get_next(byref(stream), batch := _Array()) == 0 and batch.release:
        batches.append([_move_structure(child[0]) for child in batch.children[:batch.n_children]])
        _release_structure(batch)
    _release_structure(stream)
    rows = []
    for arrays in batches:
        columns = map(_read_cells, arrays, formats.values())
        rows += [dict(zip(formats, row)) for row in zip(*columns)]
        for array in arrays:
            _release_structure(array)
    return formats, rows
